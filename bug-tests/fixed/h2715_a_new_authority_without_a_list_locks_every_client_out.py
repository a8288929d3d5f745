"""A node has `--client-crl-file`. Its authority is replaced by the runbook's steps, and nobody adds a list from the new one.

Without the fix: after the last step it takes no new client. Nothing warned of that, and `caulk_certificate_unusable` stays 0.
What should: clients get in, or the log warns beforehand, or the metric says so.
"""

import time
from http.client import HTTPSConnection

from plumbing import SCRATCH, judge, until
from plumbing.authorities import (
    URL,
    context,
    install,
    is_served,
    issue,
    make_authority,
    pem,
    revocations,
    start_node,
)
from plumbing.power import need

for age in "old", "new":
    make_authority(age)
    issue(f"{age}-client", age, 1)
issue("node", "old", 2)
install("trusted.pem", pem("old"))
install("revoked.pem", revocations("old"))
c = start_node()
need(until(lambda: is_served("old-client")), "a node that serves")
install("trusted.pem", pem("old") + pem("new"))
issue("next-node", "new", 2)
install("node.pem", pem("next-node"))
install("node.key", (SCRATCH / "next-node.key").read_text())
time.sleep(3)
need(until(lambda: is_served("new-client")), "a client of the new authority")
has_warned = "revoked.pem" in c.log(1).read_text()
scraper = HTTPSConnection(URL.removeprefix("https://"), timeout=20, context=context("new-client"))
scraper.request("GET", "/metrics")
scraper.getresponse().read()
install("trusted.pem", pem("new"))
is_shut_out = until(lambda: not is_served("new-client"), 5)
time.sleep(3)
scraper.request("GET", "/metrics")
(metric,) = [it for it in scraper.getresponse().read().decode().splitlines() if it.startswith("caulk_certificate_unusable")]
judge(is_shut_out and not has_warned and metric.endswith(" 0"), f"shut out: {is_shut_out}; a warning: {has_warned}; {metric}")
