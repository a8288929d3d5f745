"""One address makes 4,000 requests at once on each of 300 connections, one connection after another.

What happens: each connection keeps the room that its streams took, after they have all ended.
What should: the node grows by at most 512 MB.
"""

import struct

from plumbing import Cluster, judge
from plumbing.grpc import END_HEADERS, END_STREAM, HEADERS, Connection

# POST, http, / and gRPC's content-type.
BLOCK: bytes = b"\x83\x86\x84\x0f\x10\x10application/grpc"
REQUESTS: int = 4000


def request(stream: int) -> bytes:
    return len(BLOCK).to_bytes(3, "big") + struct.pack(">BBI", HEADERS, END_HEADERS | END_STREAM, stream) + BLOCK


c = Cluster(1).found()
before, grown = c.forget_peak(1), 0
requests = b"".join(request(2 * number + 1) for number in range(REQUESTS))
connections: list[Connection] = []
while len(connections) < 300 and grown <= 512:
    connections.append(connection := Connection(1))
    connection.calls = REQUESTS
    connection.socket.sendall(requests)
    connection.await_answers()
    grown = c.memory_mb(1, peak=True) - before
judge(grown > 512, f"{len(connections)} idle connections took {grown} MB")
