"""An entry is lost. n2's disk is full. n3 was down, and has room for the checkpoint, but not for the log that it missed.

What happens: `caulk recover` applies a plan that keeps that log, and no write is taken.
What should: writes are taken, or it stops beforehand and offers --accept-few-copies.
"""

import os
import signal
import time

from plumbing import Cluster, b64, caulk, endpoints, judge, mount, until

c = Cluster(3, "--scrub-interval=1s --fsync-window=200ms --segment-bytes=1MB")
for n in c.all:
    mount(c.dir(n), 60)
c.found().kill(3)
for _ in range(12):
    assert until(lambda: c.call(1, "/v3/log/append", {"data": b64("x" * 1_000_000)}).get("receipt"))
assert until(lambda: c.put(1, "key", "the-doomed-value"))
assert all(until(lambda: c.put(1, f"k{i}", "y" * 300_000)) for i in range(3))
time.sleep(1)
for n, left in [(3, 6_000_000), (2, 0)]:
    disk = os.statvfs(c.dir(n))
    (c.dir(n) / "filler").write_bytes(bytes(disk.f_bavail * disk.f_bsize - left))
c.send_signal(signal.SIGSTOP, 1, 2)
for n in (1, 2):
    c.ruin(n, b"the-doomed-value")
c.send_signal(signal.SIGCONT, 1, 2)
c.start(3)
assert until(lambda: "lost" in c.states().values())
time.sleep(2)
said = caulk("recover", endpoints(*c.all), "--accept-loss", "--timeout=4s")[1]
judge("take no writes yet" in said, f"{c.states()}. It said: {said.splitlines()[-1]}")
