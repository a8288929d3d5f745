"""If `backup follow` ends while its own download fills the disk, the download stays. Every later start exits at once,
and no change is saved.

What should happen: it removes its leftover, and goes on saving changes.
"""

import shutil
import signal
import time

from plumbing import SCRATCH, Cluster, caulk, judge, mount, until
from plumbing.operating import follow
from plumbing.power import need


def is_full():
    return shutil.disk_usage(folder).free == 0


c = Cluster(3).found()
folder = SCRATCH / "disk"
mount(folder, megabytes=60)
for n in range(40):
    need(c.put(1, f"large/{n}", bytes(1_000_000)), "a write")
with follow(folder, c.all, "--every=2s") as follower:
    end = time.monotonic() + 30
    while follower.poll() is None and time.monotonic() < end:
        if is_full():
            follower.send_signal(signal.SIGSTOP)
            time.sleep(0.2)
            if is_full():
                break
            follower.send_signal(signal.SIGCONT)
    follower.kill()
need(is_full(), "an end while the disk is full")

revision = need(c.put(1, "later"), "a write")
with follow(folder, c.all, "--every=2s") as follower:
    status = until(follower.poll, 10)
is_saved = caulk("backup", "extract", f"--dir={folder}", f"--at={revision}", SCRATCH / "moment")[0]
judge(not is_saved, f"the next start exits with {status}. A later write is saved: {is_saved}")
