"""A cluster is down, and one of the endpoints that are given for it belongs to another cluster on the same machine.
That one is saved in its folder, and called healthy.

What should happen: each command refuses.
"""

from plumbing import SCRATCH, Cluster, caulk, endpoints, judge, until
from plumbing.power import need


def take(folder, *nodes):
    return caulk("backup", "take", f"--dir={SCRATCH / folder}", endpoints(*nodes))[0]


# As a restore leaves it, the folder has backups of two clusters.
for n in 7, 8:
    own = Cluster()
    own.all = [n]
    own.found()
    need(take("restored", n), "a backup")
    own.kill(n)

# The stray member does not know where the third of its cluster has its clients.
other = Cluster(3, "--fsync-window=100ms").found()
other.kill(1, 3)
(other.dir(1) / "peer-hints").unlink(missing_ok=True)
other.start(1)
need(until(lambda: other.put(1, "key")), "a write")
misled = {
    "take": take("new", 1, 4, 5, 6),
    "take after a restore": take("restored", 1, 8) or len(list((SCRATCH / "restored").iterdir())) > 2,
    "status": caulk("status", endpoints(1, 2, 4, 5, 6))[0],
    "recover": "too few endpoints" not in caulk("recover", endpoints(1, 2, 4, 5, 6))[1],
}
judge(any(misled.values()), f"misled: {misled}")
