"""A client has 600 observers of one election, and reads all that they send. A candidate's key has a name of 1.3 MB.

What happened: each observer kept a copy of that key.
What should: the node grows by at most 512 MB, and every observer is told.
"""

from plumbing import Cluster, judge, until
from plumbing.grpc import Connection, field

OBSERVERS, KEY = 600, b"e/" + bytes(1_300_000)

c, sizes = Cluster(1, "--request-timeout=60s").found(), []
before, client = c.forget_peak(1), Connection(1, window=2**30, on_data=lambda data: sizes.append(len(data)))
for _ in range(OBSERVERS):
    client.call("/v3electionpb.Election/Observe", field(1, b"e"))
assert until(lambda: c.status(1).get("watches") == OBSERVERS, 60)
assert c.put(1, KEY)
assert until(lambda: sum(sizes) > OBSERVERS * len(KEY), 100), "not all were told"
grown = c.memory_mb(1, peak=True) - before
judge(grown > 512, f"it grew by {grown} MB")
