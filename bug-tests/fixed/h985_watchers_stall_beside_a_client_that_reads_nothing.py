"""One connection leaves 400 watches and a list of 250 MB unread. Another at the same address reads its watch promptly.

What happened: that watcher gets no more events, and no error.
What should: it goes on, as in 0.2.
"""

from plumbing import Cluster, judge, until
from plumbing.grpc import Connection, field
from plumbing.power import need


def put_all():
    for number in range(2500):
        writer.call("/etcdserverpb.KV/Put", field(1, b"k%04d" % (number * 7 % 2500)) + field(2, bytes(100_000)))
        writer.await_answers(but=8)
    writer.await_answers()


def watch(connection, first, end):
    connection.call("/etcdserverpb.Watch/Watch", field(1, field(1, first) + field(2, end)), end=False)


c = Cluster(1, "--request-timeout=60s --retain-bytes=1500MB").found()
seen = bytearray()
writer, deaf, prompt = Connection(1), Connection(1, window=1000), Connection(1, on_data=seen.extend)
watch(prompt, b"m", b"n")
need(until(lambda: seen), "a watch")
for number in range(0, 2000, 5):
    watch(deaf, b"k%04d" % number, b"k%04d" % (number + 5))
put_all()
deaf.call("/etcdserverpb.KV/Range", field(1, b"k") + field(2, b"l"))
put_all()
for key in ("marker 1", "marker 2", "marker 3"):
    need(c.put(1, key), "a write")
    if not until(lambda key=key: key.encode() in seen, 8):
        judge(True, f"{key} has not arrived")
judge(False, "all events have arrived")
