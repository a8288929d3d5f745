"""While a node is kept from running, a client fills the windows of four streams on each of 400 connections.

What happened: the node read megabytes from each socket before any call had counted them.
What should: it grows by at most 512 MB.
"""

import contextlib
import signal
import time
from concurrent.futures import ThreadPoolExecutor

from plumbing import Cluster, judge
from plumbing.grpc import Connection


def fill(connection):
    """With empty messages, of which the call takes only the first."""
    with contextlib.suppress(OSError):
        streams = [connection.call("/grpc.health.v1.Health/Watch", end=False) for _ in range(4)]
        for stream in streams:
            connection.socket.sendall(((16_000).to_bytes(3, "big") + stream.to_bytes(6, "big") + bytes(16_000)) * 62)


c = Cluster(1).found()
before, connections = c.memory_mb(1), [Connection(1, window=0, reads=False) for _ in range(400)]
c.send_signal(signal.SIGSTOP, 1)
with ThreadPoolExecutor(400) as pool:
    pool.map(fill, connections)
    time.sleep(2)
    c.send_signal(signal.SIGCONT, 1)
time.sleep(2)
grown = c.memory_mb(1, peak=True) - before
judge(grown > 512, f"it grew by {grown} MB")
