"""A second machine runs as n3, on an image of its disk. It joins while the first is paused. Then that goes on, and
a partition leaves n1 with it, and n2 with the second.

What happens: both sides take writes, and each denies the other's.
What should: at most one side serves.
"""

import shutil
import signal

from plumbing import CAULK, SCRATCH, judge, launch, peer_url, until
from plumbing.power import need, needing
from plumbing.racks import Racks

TWIN, NOBODY = 4, 99


def image(n):
    return SCRATCH / f"image{n}"


def mount_image(n):
    disk = SCRATCH / f"disk{n}"
    disk.mkdir(exist_ok=True)
    need(launch("mount", "-o", "loop", image(n), disk).wait() == 0, "a loop device")
    c.own_flags[n] = ["--name=n3", f"--data-dir={disk}/data"]


def routed(to):
    return [CAULK, "serve", *(f"--peer-route={peer_url(n)}={peer_url(instead)}" for n, instead in to.items())]


c = Racks("---", flags="--fsync-window=0")
mkfs = need(shutil.which("mkfs.ext4") or shutil.which("/usr/sbin/mkfs.ext4"), "mkfs.ext4")
need(launch(mkfs, "-q", image(3), "400M").wait() == 0, "a file system")
mount_image(3)
with needing("a cluster"):
    c.found()
c.shut_down(*c.all)
need(launch("umount", SCRATCH / "disk3").wait() == 0, "a disk at rest")
shutil.copy(image(3), image(TWIN))
for n in 3, TWIN:
    mount_image(n)
c.start(3, program=routed({2: NOBODY}))
need(until(lambda: c.state(3)), "the first machine")
c.send_signal(signal.SIGSTOP, 3)
c.start(1, 2, TWIN, program=routed({3: TWIN}))
need(until(lambda: c.state(TWIN) == "serving"), "the second machine")
c.kill(1, 2, TWIN)
c.send_signal(signal.SIGCONT, 3)
c.start(1, program=routed({2: NOBODY}))
c.start(2, program=routed({1: NOBODY, 3: TWIN}))
c.start(TWIN, program=routed({1: NOBODY}))
revisions = [c.write(1, "one side"), until(lambda: c.put(2, "other side"), 15)]
reads = [c.get(1, "other side"), c.get(2, "one side")]
judge(all(revisions) and [] in reads, f"the sides' writes get revisions {revisions}. Each reads the other's as {reads}")
