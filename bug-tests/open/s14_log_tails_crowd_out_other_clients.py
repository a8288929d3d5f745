"""One address opens 32,768 idle tails of the log, which is as many requests as a node takes from everybody together.

What happens: streams do not wait for their source's room in the node, so another client's writes fail.
What should: the other client gets no error.
"""

import time

from plumbing import Cluster, judge
from plumbing.grpc import Connection, field


def open_tails(connection, count):
    for _ in range(count):
        connection.call("/caulk.v1.Log/Tail", field(1, 1_000_000))


c = Cluster(1).found()
last, *others = [Connection(1) for _ in range(9)]
for connection in others:
    open_tails(connection, 4096)
time.sleep(1)
failed = 0
for _ in range(100):
    open_tails(last, 5)
    time.sleep(0.05)
    failed += not c.put(1, "key")
judge(failed > 0, f"{failed} of the other client's 100 writes failed")
