"""One connection asks for twelve lists of 20 MB, and takes them side by side at 16 MB/s.

Without the fix: no whole answer leaves for 7 s, so those that wait for room are refused.
What should happen: all arrive.
"""

import time

from plumbing import Cluster, judge, until
from plumbing.grpc import Connection, field
from plumbing.power import need


def take(data):
    global taken
    taken += len(data)
    time.sleep(max(0, began + taken / 16e6 - time.monotonic()))


c = Cluster(1).found()
need(all(c.put(1, f"k{number}", bytes(1_000_000)) for number in range(20)), "the keys")
taken, began = 0, time.monotonic()
reader = Connection(1, window=2**30, on_data=take)
for _ in range(12):
    reader.call("/etcdserverpb.KV/Range", field(1, b"k") + field(2, b"l"))
need(until(lambda: reader.ended == 12, 100), "an end of each call")
judge(taken < 240e6, f"{taken // 20_000_000} of 12 lists arrived")
