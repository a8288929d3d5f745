"""A client with no user calls a path of 15,000 characters 4,000 times on each connection, and reads nothing.

What happens: each refusal quotes the path, and is charged to no pool. A connection holds some 200 MB.
What should: the node grows by at most 512 MB.
"""

import contextlib

from plumbing import Cluster, judge
from plumbing.grpc import Connection

c = Cluster(1, "--bcrypt-cost=4").found()
c.turn_authentication_on()
before, connections = c.memory_mb(1), []
while len(connections) < 12 and c.memory_mb(1) - before < 600:
    connections.append(Connection(1, reads=False))
    connections[-1].socket.settimeout(2)
    with contextlib.suppress(OSError):
        for _ in range(4000):
            connections[-1].call("/" + "{" * 15000)
grown = c.memory_mb(1, peak=True) - before
judge(grown > 512, f"{len(connections)} connections took {grown} MB")
