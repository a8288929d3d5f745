"""One address opens as many watch streams as it can, with one watch on each.

What happened: it got 32,768, at 18 kB each.
What should: the node grows by at most 512 MB.
"""

from plumbing import Cluster, judge, until
from plumbing.grpc import Connection, field

c = Cluster(1).found()
before, connections = c.memory_mb(1), [Connection(1) for _ in range(8)]
for number in range(32_700):
    connections[number % 8].call("/etcdserverpb.Watch/Watch", field(1, field(1, b"k")), end=False)
assert until(lambda: c.status(1).get("watches", 0) + sum(each.ended for each in connections) == 32_700, 120)
grown = c.memory_mb(1, peak=True) - before
judge(grown > 512, f"{c.status(1).get('watches')} streams took {grown} MB")
