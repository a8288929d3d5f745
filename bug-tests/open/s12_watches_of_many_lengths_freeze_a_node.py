"""A client watches 9,999 prefixes, "ab", "aab" and so on, and deletes 2,000 keys that begin with 10,001 times "a".

What happens: the node looks up every watched length for every key, on its own thread, for about 10 s.
What should: another client's write waits for at most 2 s.
"""

import time
from concurrent.futures import ThreadPoolExecutor

from plumbing import Cluster, b64, judge
from plumbing.grpc import Connection, field

c = Cluster(1).found()
for first in range(0, 2000, 100):
    assert c.put_keys(1, ["a" * 10001 + str(number) for number in range(first, first + 100)])
watcher = Connection(1, window=2**30)
stream = watcher.call("/etcdserverpb.Watch/Watch", end=False)
for length in range(1, 10000):
    watcher.send(stream, field(1, field(1, b"a" * length + b"b") + field(2, b"a" * length + b"c")))
time.sleep(2)
deletion = ThreadPoolExecutor().submit(c.call, 1, "/v3/kv/deleterange", {"key": b64("a"), "range_end": b64("b")})
waits = []
for _ in range(100):
    waits.append(c.seconds_to_write(1))
    time.sleep(0.02)
deletion.result()
assert c.get(1, "a" * 10001 + "0") == []
judge(max(waits) > 2, f"the other client's longest wait was {max(waits):.1f} s")
