"""n5 is dead. n1's disk is emptied, and it catches up.

What happened: `etcdctl endpoint health --cluster` succeeded through n1, which listed n5 with no client URL.
What should: it fails, as it does with etcd.
"""

from plumbing import judge, until
from plumbing.operating import etcdctl
from plumbing.power import need, needing
from plumbing.racks import Racks


def check():
    return etcdctl(1, "endpoint", "health", "--cluster")


with needing("a cluster"):
    c = Racks("-----").found()
need(until(lambda: check()[1].count("is healthy") == 5), "five healthy members")
c.kill(5)
c.shut_down(1)
c.wipe(1)
c.start(1)
need(until(lambda: c.put(1, "key") and check()[1].count("is healthy") == 4), "four healthy members")
succeeded, said = check()
judge(succeeded, f"with n5 dead, it says: {said}")
