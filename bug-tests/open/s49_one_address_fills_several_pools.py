"""One address writes 300 MB that it overwrites at once, and reads none of the events. It also fills its account with
connections, and with answers that it does not read. It does that in both orders.

What happens: the events that wait in the node do not count in its share.
What should: the node grows by at most 512 MB.
"""

from plumbing import Cluster, judge, until
from plumbing.grpc import Connection, field


def put_all(keys, value):
    for key in keys:
        writer.call("/etcdserverpb.KV/Put", field(1, key) + field(2, value))
    writer.await_answers()


def make_events():
    for first in range(0, 1500, 10):
        for value in bytes(200_000), b"":
            put_all([b"k%d" % number for number in range(first, first + 10)], value)
    assert until(lambda: c.status(1)["state_bytes"] < 12_000_000)


def fill_account():
    idle.extend(Connection(1, reads=False) for _ in range(1900))
    for connection in idle:
        connection.socket.sendall((16_384).to_bytes(3, "big") + b"\xff" + bytes(16_000))
    for end in [b"b"] * 25 + [b"a3"] * 50:
        deaf.call("/etcdserverpb.KV/Range", field(1, b"a") + field(2, end))
    until(lambda: c.memory_mb(1, peak=True) - before > 512, 5)


c, grown = Cluster(1, "--request-timeout=60s").found(), []
for steps in (make_events, fill_account), (fill_account, make_events):
    idle: list[Connection] = []
    writer = Connection(1)
    put_all([b"a%d" % number for number in range(10)], bytes(1_000_000))
    before, deaf = c.forget_peak(1), Connection(1, window=0)
    for number in range(1500):
        deaf.call("/etcdserverpb.Watch/Watch", field(1, field(1, b"k%d" % number)), end=False)
    assert until(lambda: c.status(1).get("watches") == 1500, 60)
    for step in steps:
        step()
    grown.append(c.memory_mb(1, peak=True) - before)
    c.kill(1)
    c.start(1)
    assert until(lambda: c.put(1, "other"), 60)
judge(max(grown) > 512, f"it grew by {grown} MB")
