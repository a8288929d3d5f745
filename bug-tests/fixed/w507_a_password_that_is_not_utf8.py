"""Root's password is typed on a Latin-1 terminal. The cluster moves from etcd, by a snapshot.

What happened: caulk could not decode a request with that password, so root was locked out.
What should: it works as it did, and such passwords can be set.
"""

import os

from plumbing import SCRATCH, Cluster, endpoints, judge, launch, until
from plumbing.etcd import ETCD, PROGRAM, start_etcd

FIRST, SECOND = os.fsdecode(b"caf\xe9"), os.fsdecode(b"caf\xe8")


def etcdctl(n, words):
    patience = ["--dial-timeout=30s", "--command-timeout=30s"]
    return launch(PROGRAM.with_name("etcdctl"), endpoints(n), *patience, *words.split()).wait() == 0


c = Cluster(1)
start_etcd(c)
for words in f"user add root:{FIRST}", "auth enable", f"--user=root:{FIRST} snapshot save {SCRATCH}/snapshot":
    assert etcdctl(ETCD, words)
assert c.restore(1, SCRATCH / "snapshot")
c.start(1)
assert until(c.is_healthy)
calls = [f"root:{FIRST} user add app:{SECOND}", f"app:{SECOND} user get app", f"app:{FIRST} user get app"]
worked = [etcdctl(1, f"--user={words}") for words in calls]
judge(worked != [True, True, False], f"root's password, a new one and a wrong one: {worked}")
