"""Clients and monitoring have separate authorities, which both have issued a number 2. Monitoring's is revoked.

Without the fix: the client is refused too.
What should: only the revoked certificate is.
"""

from plumbing import SCRATCH, judge, until
from plumbing.authorities import (
    install,
    is_served,
    issue,
    make_authority,
    pem,
    revocations,
    start_node,
)
from plumbing.power import need

make_authority("clients")
make_authority("monitoring")
issue("node", "clients", 1)
issue("app", "clients", 2)
issue("scraper", "monitoring", 2)
install("trusted.pem", pem("clients"))
install("revoked.pem", revocations("clients") + revocations("monitoring"))
start_node(f"--monitoring-trusted-ca-file={SCRATCH}/monitoring.pem")
need(until(lambda: is_served("app") and is_served("scraper")), "two certificates that work")
install("revoked.pem", revocations("clients") + revocations("monitoring", "scraper"))
need(until(lambda: not is_served("scraper")), "a revocation")
gets_in = until(lambda: is_served("app"), 5)
judge(not gets_in, f"the client that nobody revoked gets in: {gets_in}")
