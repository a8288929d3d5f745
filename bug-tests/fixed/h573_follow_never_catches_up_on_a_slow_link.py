"""On a link of under 1 MB/s, `backup follow` falls ever further behind after one burst of writes, although the link
has room to catch up.

What should happen: it catches up.
"""

import contextlib
import socket
import threading
import time

from plumbing import SCRATCH, Cluster, caulk, client_port, judge
from plumbing.operating import follow
from plumbing.power import need

BYTES_PER_SECOND = 800_000
PROXY = 20


def pump(source, sink):
    with contextlib.suppress(OSError):
        while data := source.recv(65536):
            time.sleep(len(data) / BYTES_PER_SECOND)
            sink.sendall(data)
    for end in source, sink:
        with contextlib.suppress(OSError):
            end.shutdown(socket.SHUT_RDWR)


def proxy(listener, n):
    while True:
        near, far = listener.accept()[0], socket.create_connection(("127.0.0.1", client_port(n)))
        for ends in (near, far), (far, near):
            threading.Thread(target=pump, args=ends, daemon=True).start()


c = Cluster(5).found()
for n in c.all:
    listener = socket.create_server(("127.0.0.1", client_port(PROXY + n)))
    threading.Thread(target=proxy, args=(listener, n), daemon=True).start()
folder = SCRATCH / "backups"
with follow(folder, [PROXY + n for n in c.all]):
    for _ in range(50):
        need(c.put(1, "key", bytes(100_000)), "a write")
    revisions, began = [], time.monotonic()
    for tick in range(1, 301):
        revisions.append(need(c.put(1, "key", bytes(BYTES_PER_SECOND // 30)), "a write"))
        time.sleep(max(0, began + tick / 10 - time.monotonic()))
    is_saved, said = caulk("backup", "extract", f"--dir={folder}", f"--at={revisions[-150]}", SCRATCH / "moment")
    judge(not is_saved, f"a revision of 15 s ago is saved: {is_saved}. {said}")
