"""Each disk has room for the log, but not for --pin-bytes more. n5 falls behind, and something else fills its disk.

What happened: n5 asked again and again for what it could not store. Each request renewed its pins, so its peers deleted no
trimmed log, and their disks filled up too.
What should: promise 5. Four healthy nodes go on taking writes, and keep some room.

It stops short of a full disk. With one of the four full, each write must age, and the rest would take minutes.
"""

import shutil

from plumbing import Cluster, judge, mount, until

# A pin that is not renewed lapses after ten election timeouts. That must be too late to make room in time.
c = Cluster(flags="--retain-bytes=10MB --segment-bytes=1MiB --fsync-window=100ms --election-timeout=2000")


def least_free_mb():
    return min(shutil.disk_usage(c.dir(n)).free for n in (1, 2, 3, 4)) // 1_000_000


def write(megabytes):
    """No faster than the trimming, which goes on only with writes."""
    for _ in range(megabytes):
        if not until(lambda: c.put(1, "key", bytes(1_000_000))):
            judge(True, "writes are refused")
        if not until(lambda: c.put(1, "small") and least_free_mb() >= 8, 10):
            judge(True, f"a healthy node has {least_free_mb()} MB free, and deletes nothing")


for n in c.all:
    mount(c.dir(n), megabytes=64)
c.found()
c.kill(5)
(c.dir(5) / "something-else").write_bytes(bytes(shutil.disk_usage(c.dir(5)).free - 4_000_000))
write(25)
assert until(lambda: c.put(1, "small") and min(shutil.disk_usage(c.dir(n)).free for n in (1, 2, 3, 4)) > 45_000_000)
c.start(5)
assert until(lambda: "No space" in c.log(5).read_text())
write(80)
has_room = until(lambda: not any(c.status(n).get("disk_full") for n in (1, 2, 3, 4)), 15)
judge(not has_room, f"writes go on, and the fullest of the four disks has {least_free_mb()} MB free")
