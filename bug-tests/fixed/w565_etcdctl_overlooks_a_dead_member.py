"""`etcdctl endpoint health --cluster` succeeds although a member is dead, if the member that it asks has restarted
since.

What should happen: it fails, as it does with etcd.
"""

import signal

from plumbing import Cluster, client_url, judge, until
from plumbing.operating import etcdctl
from plumbing.power import need


def check():
    return etcdctl(1, "endpoint", "health", "--cluster")


c = Cluster(5).found()
need(until(lambda: check()[1].count("is healthy") == 5), "five healthy members")
hints = c.dir(1) / "peer-hints"
until(lambda: hints.exists() and client_url(5) in hints.read_text())
c.kill(5)
c.kill(1, how=signal.SIGTERM)
c.start(1)
need(until(lambda: c.put(1, "key") and check()[1].count("is healthy") == 4), "four healthy members")
succeeded, said = check()
judge(succeeded, f"with n5 dead, it says: {said}")
