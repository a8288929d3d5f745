"""`caulk replace` puts a voter on a keeper's machine without a word, and both count as machines of their own.

What should happen: as for a voter's machine, it refuses, or on loopback warns.
"""

from plumbing import Cluster, caulk, endpoints, judge
from plumbing.power import need


def url(n):
    return f"http://127.0.0.{min(n, 4)}:{13000 + n}"


def start(n, *more):
    seeds = ",".join(f"n{it}={url(it)}" for it in sorted({1, 2, 3, n}))
    c.start(n, flags=[f"--listen-peer-urls={url(n)}", f"--initial-cluster={seeds}", f"--rack=r{n}", *more])


c = Cluster(3, "--fsync-window=100ms")
for n in c.all:
    start(n)
c.init()
start(4, "--keeper", "--initial-cluster-state=existing")
need(caulk("keeper", "add", "n4", f"--peer-urls={url(4)}", endpoints(*c.all))[0], "a keeper")
start(5, "--initial-cluster-state=existing")
said = caulk("replace", "n3", f"--peer-url={url(5)}", endpoints(*c.all))[1]
judge("same machine" not in said, said)
