"""An address has its share of unread lists. From there, a client deletes 5 MB of keys, and asks for their values.

What happened: the keys were deleted, and the error was not "request timed out", so it said that they were not.
What should: it is answered, or times out, or has no effect.
"""

from plumbing import Cluster, b64, judge, until
from plumbing.grpc import Connection, field

c, queue = Cluster(1).found(), {"key": b64("q"), "range_end": b64("r")}
for number in range(5):
    assert c.put(1, f"q{number}", bytes(1_000_000))
lister = Connection(1, window=0, source=("127.0.0.1", 0))
for _ in range(50):
    lister.call("/etcdserverpb.KV/Range", field(1, b"q") + field(2, b"r"))
# First, or the answer below could take the place of one of the lister's, and leave it free.
assert until(lambda: lister.ended)
assert until(lambda: "dropped" in c.call(1, "/v3/kv/range", queue).get("error", ""))
error = c.call(1, "/v3/kv/deleterange", {**queue, "prev_kv": True}).get("error")
left = c.call(1, "/v3/kv/range", {**queue, "count_only": True}).get("count")
judge(not left and error not in [None, "etcdserver: request timed out"], f"keys left: {left}; the error: {error}")
