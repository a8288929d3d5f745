"""A client sends a burst of renewals, new watches or cancellations on one stream, with gzip and without.

What happened: after 8,700 unread frames the node closed the connection, so leases that were due together expired.
What should: each is answered, also in a burst that is larger than the stream's window.
"""

from plumbing import Cluster, judge, until
from plumbing.grpc import Connection, field

LEASE, RENEWALS, WATCHES = 1 << 60, 100_000, 25_000


class Stream:
    def __init__(self, path, zipped):
        self.rest, self.answers, self.zipped = b"", 0, zipped
        self.link = Connection(1, window=2**30, on_data=self.count)
        self.id = self.link.call(f"/etcdserverpb.{path}", end=False, zipped=zipped)

    def count(self, data):
        self.rest += data
        while len(self.rest) >= (end := 5 + int.from_bytes(self.rest[1:5], "big")):
            self.rest, self.answers = self.rest[end:], self.answers + 1

    def expect_answers(self, what, messages):
        self.answers = 0
        try:
            self.link.burst(self.id, messages, self.zipped)
        except OSError as error:
            print(error)
        until(lambda: self.answers == len(messages) or self.link.is_closed or self.link.ended, 120)
        if self.answers != len(messages):
            judge(True, f"{self.answers} of {len(messages)} {what} were answered; gzip: {self.zipped}")


c = Cluster(1).found()
assert "header" in c.call(1, "/v3/lease/grant", {"ID": LEASE, "TTL": 600})
for zipped in False, True:
    Stream("Lease/LeaseKeepAlive", zipped).expect_answers("renewals", [field(1, LEASE)] * RENEWALS)
    watches = Stream("Watch/Watch", zipped)
    watches.expect_answers("new watches", [field(1, field(1, b"%d" % n)) for n in range(WATCHES)])
    watches.expect_answers("cancellations", [field(2, field(1, n)) for n in range(WATCHES)])
judge(False, "every message was answered")
