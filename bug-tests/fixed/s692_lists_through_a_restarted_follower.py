"""A follower has just restarted, and its budget lets it load its values only slowly. A client sends it 150 lists of 4 MB at once.

What happened: it forwarded them all, and the leader encoded every answer in one step.
What should: all are answered, and the leader grows by no more than the 128 MiB that one address may have in unread answers.
"""

import signal

from plumbing import Cluster, judge, until
from plumbing.grpc import Connection, field

c = Cluster(3, "--request-timeout=60s").found()
follower = next(n for n in c.all if n != c.leader())
for number in range(40):
    assert until(lambda key=f"{number:02}": c.put(follower, key, bytes(1_300_000)))
c.kill(follower, how=signal.SIGTERM)
c.start(follower, flags=["--recovery-budget=5MB"])
assert until(lambda: c.status(follower).get("leader"))
leader, sizes = c.leader(), []
before, client = c.forget_peak(leader), Connection(follower, window=2**30, on_data=lambda data: sizes.append(len(data)))
for _ in range(150):
    client.call("/etcdserverpb.KV/Range", field(1, b"37") + field(2, b"40"))
assert until(lambda: client.ended == client.calls, 100)
grown = c.memory_mb(leader, peak=True) - before
answered = sum(sizes) // 3_900_000
judge(grown > 134 or answered < 150, f"the leader grew by {grown} MB, and {answered} lists were answered")
