"""Each disk has room for the log, but not for --pin-bytes more. n5 falls behind, and something else fills its disk.

What happens: n5 asks again and again for what it cannot store. Each request renews its pins, so its peers delete no
trimmed log, and their disks fill up too.
What should: promise 5. Four healthy nodes go on taking writes.
"""

import shutil
import time

from plumbing import Cluster, judge, mount, until

c = Cluster(flags="--retain-bytes=10MB --segment-bytes=1MiB")


def write(megabytes):
    """Slowly enough for the trimming. False if a write is refused for 30 s."""
    for _ in range(10 * megabytes):
        time.sleep(0.06)
        if not until(lambda: c.put(1, "key", bytes(100_000))):
            return False
    return True


def full_disks():
    return [n for n in (1, 2, 3, 4) if c.status(n).get("disk_full")]


for n in c.all:
    mount(c.dir(n), megabytes=64)
c.found()
c.kill(5)
(c.dir(5) / "something-else").write_bytes(bytes(shutil.disk_usage(c.dir(5)).free - 4_000_000))
assert write(25)
c.start(5)
goes_on = write(80)
has_room = goes_on and until(lambda: not full_disks(), 15)
judge(not has_room, f"writes {'go on' if goes_on else 'are refused'}, and the disks of {full_disks()} are full")
