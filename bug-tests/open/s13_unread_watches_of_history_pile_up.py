"""A client opens streams that watch one key from an old revision, and reads none of them.

What happens: each holds megabytes of events, which are charged to no pool.
What should: the node grows by at most 512 MB.
"""

import time

from plumbing import Cluster, judge
from plumbing.grpc import Connection, field

c = Cluster(1).found()
for key in ["watched"] * 30 + ["other"] * 100:
    assert c.put(1, key, bytes(1_000_000))
time.sleep(3)
before, watcher = c.memory_mb(1), Connection(1, window=0)
while watcher.calls < 2000 and c.memory_mb(1) - before < 600:
    watcher.call("/etcdserverpb.Watch/Watch", field(1, field(1, b"watched") + field(3, 2)), end=False)
    time.sleep(0.02)
grown = c.memory_mb(1) - before
judge(grown > 512, f"{watcher.calls} streams took {grown} MB")
