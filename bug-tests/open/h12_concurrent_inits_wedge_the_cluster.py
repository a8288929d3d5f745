"""`caulk init` is run five times at once, as by a script on every machine. It is a race, so this tries many rounds.

What happens: members are founded with different cluster ids, and every later `init` fails.
What should: after any number of them, one more founds one cluster of all five.
"""

import time

from plumbing import CAULK, Cluster, caulk, endpoints, judge, launch, until

c = Cluster(flags="--segment-bytes=1MiB")
init = ["init", "--timeout=10s", endpoints(*c.all)]


def cluster_ids():
    return {c.status(n).get("cluster_id") for n in c.all}


end = time.monotonic() + 60
while time.monotonic() < end:
    c.start(*c.all)
    assert until(lambda: all(c.state(n) for n in c.all))
    for run in [launch(CAULK, *init) for _ in c.all]:
        run.wait()
    caulk(*init)
    _, said = caulk(*init)
    if not until(lambda: len(cluster_ids()) == 1 and c.is_healthy(), 20):
        assert len(cluster_ids()) > 1, "one cluster, which is not healthy"
        judge(True, f"the five have {len(cluster_ids())} cluster ids, and init says: {said}")
    c.cut_power(*c.all)
    c.wipe(*c.all)
judge(False, "every round ended in one cluster")
