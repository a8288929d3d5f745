"""A client fills the windows of four streams on each of 300 connections, with empty messages in gzip.

What happened: they waited in HTTP/2's buffers, where nothing counted them, and the node grew by 4 MB for each connection.
What should: it grows by at most 512 MB.
"""

import contextlib
from concurrent.futures import ThreadPoolExecutor

from plumbing import Cluster, judge, until
from plumbing.grpc import DATA, Connection, frame, prefixed

MESSAGE = prefixed(b"", zipped=True)


def fill(connection):
    with contextlib.suppress(OSError):
        for stream in [connection.call("/etcdserverpb.Watch/Watch", end=False, zipped=True) for _ in range(4)]:
            connection.socket.sendall(frame(DATA, 0, stream, MESSAGE * (16_000 // len(MESSAGE))) * 62)


c = Cluster(1).found()
before, connections = c.forget_peak(1), [Connection(1, reads=False) for _ in range(300)]
with ThreadPoolExecutor(50) as pool:
    list(pool.map(fill, connections))
until(lambda: c.memory_mb(1, peak=True) - before > 512, 5)
grown = c.memory_mb(1, peak=True) - before
judge(grown > 512, f"it grew by {grown} MB")
