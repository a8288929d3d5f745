"""A stranger acknowledges thousands of pings that the node never sent.

What happened: the node wrote a line for each, and waited for it. That filled the log, and deposed the leader.
What should: the log does not grow with them.
"""

from plumbing import Cluster, judge
from plumbing.grpc import ACK, Connection, frame

PING = 6

c = Cluster(1).found()
before, stranger = c.log(1).read_text().count("\n"), Connection(1)
stranger.socket.sendall(frame(PING, ACK, 0, bytes(8)) * 5000)
stranger.call("/grpc.health.v1.Health/Check", b"")
stranger.await_answers()
lines = c.log(1).read_text().count("\n") - before
judge(lines > 100, f"5,000 of them made {lines} lines")
