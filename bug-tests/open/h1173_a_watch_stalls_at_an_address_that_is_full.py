"""An address has 15,900 idle watches. Four of its connections leave 400 more and a list of 100 MB unread. Another reads its watch.

What happens: that one gets no events, and no error.
What should: it goes on.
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
seen, begun = bytearray(), bytearray()
writer, prompt = Connection(1), Connection(1, on_data=seen.extend)
paused = [Connection(1, on_data=begun.extend) for _ in range(4)]
put_all([b"a%d" % number for number in range(100)], 1_000_000)
watch(prompt, b"m", b"n")
for number in range(400):
    watch(paused[number % 4], b"k%03d" % number)
idle = [Connection(1) for _ in range(4)]
for number in range(15_900):
    watch(idle[number % 4], b"z%d" % number)
need(until(lambda: c.status(1).get("watches") == 16_301, 60), "the watches")
paused[0].call("/etcdserverpb.KV/Range", field(1, b"a") + field(2, b"b"))
need(until(lambda: field(1, b"a0") in begun, 60), "the start of the list")
put_all([b"k%03d" % (number % 400) for number in range(1200)], 100_000)
for key in ("marker 1", "marker 2", "marker 3"):
    need(c.put(1, key), "a write")
    if not until(lambda key=key: key.encode() in seen, 5):
        judge(True, f"{key} has not arrived")
judge(False, "all events have arrived")
