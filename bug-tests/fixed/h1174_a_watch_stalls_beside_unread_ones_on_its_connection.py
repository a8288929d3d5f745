"""An address has 16,000 idle watches. One of its connections leaves 200 more and a list of 20 MB unread, and reads another watch.

What happened: that one got no events, and no error.
What should: it goes on, as in 0.2.
"""

from plumbing import Cluster, judge, until
from plumbing.grpc import Connection, field
from plumbing.power import need


def watch(connection, first, end=b""):
    connection.call("/etcdserverpb.Watch/Watch", field(1, field(1, first) + field(2, end)), end=False)


def put_all(keys, size):
    for key in keys:
        writer.call("/etcdserverpb.KV/Put", field(1, key) + field(2, bytes(size)))
        writer.await_answers(but=4)
    writer.await_answers()


c = Cluster(1, "--request-timeout=60s").found()
seen = bytearray()
writer, shared = Connection(1), Connection(1, on_data=seen.extend)
put_all([b"a%d" % number for number in range(20)], 1_000_000)
watch(shared, b"m", b"n")
for number in range(200):
    watch(shared, b"k%03d" % number)
idle = [Connection(1) for _ in range(4)]
for number in range(16_000):
    watch(idle[number % 4], b"z%d" % number)
need(until(lambda: c.status(1).get("watches") == 16_201, 60), "the watches")
put_all([b"k%03d" % (number % 200) for number in range(2400)], 100_000)
shared.call("/etcdserverpb.KV/Range", field(1, b"a") + field(2, b"b"))
until(lambda: field(1, b"a0") in seen, 3)
for key in ("marker 1", "marker 2", "marker 3"):
    need(c.put(1, key), "a write")
    if not until(lambda key=key: key.encode() in seen, 15):
        judge(True, f"{key} has not arrived")
judge(False, "all events have arrived")
