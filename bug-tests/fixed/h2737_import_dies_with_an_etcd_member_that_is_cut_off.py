"""`caulk import --follow` has all three endpoints of an etcd. The member that it calls loses its peers, but still takes calls.

Without the fix: the import exits with "request timed out", and the whole copy must be made again.
What should: it goes on with another member, as it does if that one is killed.
"""

import signal

from plumbing import (
    CAULK,
    DISK,
    SCRATCH,
    Cluster,
    client_url,
    endpoints,
    initial_cluster,
    judge,
    launch,
    peer_url,
    until,
)
from plumbing.etcd import PROGRAM
from plumbing.power import need

GROUP = 7001
c, said = Cluster(3), SCRATCH / "said"
for n in c.all:
    urls = [f"--{it}-client-urls={client_url(n)}" for it in ("listen", "advertise")]
    urls += [f"--{it}-peer-urls={peer_url(n)}" for it in ("listen", "initial-advertise")]
    flags = [f"--name=n{n}", f"--data-dir={c.dir(n)}", initial_cluster(*c.all), *urls]
    launch(PROGRAM, *flags, stderr=(DISK / f"etcd{n}.log").open("w"), group=GROUP if n == 1 else None)
need(until(lambda: c.put(1, "key")), "an etcd")
with said.open("w") as file:
    copy = launch(CAULK, "import", SCRATCH / "copy", "--follow", endpoints(*c.all), stdout=file, stderr=file)
need(until(lambda: "Following" in said.read_text()), "a first copy")
rules = f"""add table ip cut; add chain ip cut out {{ type filter hook output priority 0; }}
    add rule ip cut out tcp dport 13001 drop; add rule ip cut out meta skgid {GROUP} tcp dport {{ 13002, 13003 }} drop"""
need(launch("nft", rules).wait() == 0, "a cut")
until(lambda: copy.poll() is not None, 60)
need(c.put(3, "later"), "an etcd that takes writes")
copy.send_signal(signal.SIGUSR1)
judge(copy.wait() != 0, f"it exits with {copy.returncode}: {said.read_text().splitlines()[-1]}")
