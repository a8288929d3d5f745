"""Stories in which one cluster may come to have two histories."""

import shutil
import signal
from pathlib import Path

from .cluster import endpoints, peer_url
from .machine import CAULK, SCRATCH, caulk, judge, launch, until
from .power import need, needing
from .racks import Racks

TWIN, NOBODY = 4, 99


def _image(n: int) -> Path:
    return SCRATCH / f"image{n}"


def _disk(n: int) -> Path:
    return SCRATCH / f"disk{n}"


def _mount_image(c: Racks, n: int) -> None:
    _disk(n).mkdir(exist_ok=True)
    need(launch("mount", "-o", "loop", _image(n), _disk(n)).wait() == 0, "a loop device")
    c.own_flags[n] = ["--name=n3", f"--data-dir={_disk(n)}/data"]


def put_n3_on_an_image(c: Racks) -> None:
    mkfs = need(shutil.which("mkfs.ext4") or shutil.which("/usr/sbin/mkfs.ext4"), "mkfs.ext4")
    need(launch(mkfs, "-q", _image(3), "400M").wait() == 0, "a file system")
    _mount_image(c, 3)


def copy_the_image(c: Racks, twin: int) -> None:
    need(launch("umount", _disk(3)).wait() == 0, "a disk at rest")
    shutil.copy(_image(3), _image(twin))
    for n in 3, twin:
        _mount_image(c, n)


def routed(to: dict[int, int]) -> list[str]:
    return [str(CAULK), "serve", *(f"--peer-route={peer_url(n)}={peer_url(instead)}" for n, instead in to.items())]


def run_a_member_beside_its_image(window: str, is_clone: bool, rejoins_first: bool = True) -> None:
    """A second machine runs as n3, on an image of its disk. It joins while the first is paused. Then that goes on,
    and a partition leaves n1 with it, and n2 with the second. A clone has the first's machine id and paths too."""
    c = Racks("---", flags=f"--fsync-window={window}")
    put_n3_on_an_image(c)
    with needing("a cluster"):
        c.found()
    c.shut_down(*([3] if rejoins_first else c.all))
    copy_the_image(c, TWIN)
    second_machine = []
    if is_clone:
        c.own_flags[TWIN] = [*c.own_flags[3], f"--run-dir={c.run_dir(3)}"]
        c.run_dir(TWIN).mkdir(mode=0o700)
        mounts = f"mount --bind {_disk(TWIN)} {_disk(3)} && mount --bind {c.run_dir(TWIN)} {c.run_dir(3)}"
        second_machine = ["unshare", "--mount", "sh", "-c", f'{mounts} && exec "$@"', "-"]
    if rejoins_first:
        c.start(3)
        need(until(lambda: c.state(3) == "serving"), "the first machine")
        c.kill(1, 2, 3)
    c.start(3, program=routed({2: NOBODY}))
    need(until(lambda: c.state(3)), "a first machine that cannot call n2")
    c.send_signal(signal.SIGSTOP, 3)
    c.start(1, 2, program=routed({3: TWIN}))
    c.start(TWIN, program=second_machine + routed({}))
    need(until(lambda: c.is_ready(TWIN)), "the second machine")
    c.kill(1, 2, TWIN)
    c.send_signal(signal.SIGCONT, 3)
    c.start(1, program=routed({2: NOBODY}))
    c.start(2, program=routed({1: NOBODY, 3: TWIN}))
    c.start(TWIN, program=second_machine + routed({1: NOBODY}))
    revision = c.write(2, "other side")
    answers: list[int | None] = []

    def is_heard() -> bool:
        answers.append(c.put(1, "one side", timeout=3))
        return bool(answers[-1]) or c.state(3) == "waiting"

    need(until(is_heard), "a first machine that n1 hears")
    rival = answers[-1] or c.put(1, "one side", timeout=5)
    judge(bool(rival), f"the sides' writes get revisions {revision} and {rival}, and the states are {c.states()}")


def three_of_which_two_freeze() -> Racks:
    """Then n3 loses power. The others have learnt that its last write has aged."""
    with needing("a cluster"):
        c = Racks("---", flags="--fsync-window=200ms").found()
    c.write(1, "before")
    need(until(lambda: c.holds(3, b"before")), "a copy on n3")
    c.settle()
    c.send_signal(signal.SIGSTOP, 1, 2)
    c.cut_power(3)
    return c


def recover_at_new_addresses(c: Racks, *flags: str) -> None:
    """n3's disk moves to machine 23. Machines 21 and 22 have empty ones."""
    moved = c.new_addresses()
    c.dir(3).rename(c.dir(23))
    c.start(*moved, flags=flags)
    need(until(lambda: all(map(c.state, moved))), "three new machines")
    need(until(lambda: caulk("recover", "--accept-loss", endpoints(*moved))[0]), "a recovery")
    c.write(23, "new side")


def judge_whether_the_old_side_halts(c: Racks) -> None:
    has_halted = until(lambda: c.state(1) == c.state(2) == "lost")
    judge(not has_halted or not c.resumes(21), f"the states are {c.states()}")
