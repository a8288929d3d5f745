"""A cluster whose machines stand in racks, with or without keepers."""

import signal
import time
from collections import defaultdict
from collections.abc import Sequence
from pathlib import Path
from typing import Any

from .cluster import Cluster, endpoints, initial_cluster, peer_url
from .machine import SCRATCH, caulk, judge, launch, mount, until
from .power import need, read_disk

SMALL_DISK = SCRATCH / "small"


def fill_small_disk() -> Path:
    """Returns the file that takes up the room."""
    filler = SMALL_DISK / "filler"
    launch("dd", "if=/dev/zero", f"of={filler}", "bs=64k").wait()
    return filler


class Racks(Cluster):
    """Each letter is a machine's rack, and `-` is none. Keepers are numbered from 11, and are not among `all`."""

    def __init__(self, voters: str, keepers: str = "", flags: str = "") -> None:
        super().__init__(len(voters), f"--segment-bytes=1MiB {flags}")
        self.keepers = list(range(11, 11 + len(keepers)))
        self.on_small_disk: Sequence[int] = ()
        self.own_flags: dict[int, list[str]] = defaultdict(list)
        for n, rack in zip(self.all + self.keepers, voters + keepers, strict=True):
            self.own_flags[n] += [] if rack == "-" else [f"--rack={rack}"]
        for n in self.keepers:
            self.own_flags[n] += ["--keeper", "--initial-cluster-state=existing", initial_cluster(*self.all, n)]

    def use_small_disk(self, *nodes: int, megabytes: int) -> None:
        mount(SMALL_DISK, megabytes)
        self.on_small_disk = nodes

    def dir(self, n: int) -> Path:
        return SMALL_DISK / f"n{n}" if n in self.on_small_disk else super().dir(n)

    def holds(self, n: int, marker: bytes) -> bool:
        return any(marker in data for _, data in read_disk(self.dir(n)).values())

    def ruin(self, n: int, marker: bytes) -> None:
        need(self.holds(n, marker), f"a copy on n{n}")
        super().ruin(n, marker)

    def leader(self) -> int:
        return need(until(lambda: [n for n in self.running if self.status(n).get("role") == "leader"]), "a leader")[0]

    def start(self, *nodes: int, flags: Sequence[str] = (), **options: Any) -> None:
        for n in nodes:
            super().start(n, flags=[*self.own_flags[n], *flags], **options)

    def found(self) -> "Racks":
        super().found()
        self.start(*self.keepers)
        for n in self.keepers:
            add = ["keeper", "add", f"n{n}", f"--peer-urls={peer_url(n)}", "--timeout=40s"]
            need(caulk(*add, endpoints(*self.all))[0], "a keeper that keeps up")
        self.settle()
        return self

    def is_ready(self, n: int) -> bool:
        return self.passes(n, "/readyz/keeper" if n in self.keepers else "/readyz")

    def settle(self) -> None:
        """Waits until all are ready, and what they saved on the way is older than the window."""
        need(until(lambda: all(map(self.is_ready, self.running))), "machines that are all ready")
        time.sleep(3)

    def add_member(self, n: int, is_learner: bool = False) -> None:
        """It is yet to be started."""
        member = {"peerURLs": [peer_url(n)], "isLearner": is_learner}
        need(until(lambda: "header" in self.call(1, "/v3/cluster/member/add", member)), "a new member")
        for old in self.all:
            self.own_flags[old].insert(0, initial_cluster(*self.all))
        self.all.append(n)
        self.own_flags[n].append("--initial-cluster-state=existing")

    def new_addresses(self, *disks: int) -> list[int]:
        """Machines from 21 on, under the voters' names. Those named get the old disks, and the others empty ones."""
        members = "--initial-cluster=" + ",".join(f"n{n}={peer_url(20 + n)}" for n in self.all)
        for n in self.all:
            disk = self.dir(n if n in disks else 20 + n)
            self.own_flags[20 + n] = [*self.own_flags[n], f"--name=n{n}", f"--data-dir={disk}", members]
        return [20 + n for n in self.all]

    def write(self, n: int, key: str, value: str | bytes = "v") -> int:
        return need(until(lambda: self.put(n, key, value)), f"a write of {key}")

    def write_for(self, n: int, seconds: float) -> None:
        end = time.monotonic() + seconds
        while (left := end - time.monotonic()) > 0:
            self.put(n, "meanwhile", timeout=min(left, 0.5))
            time.sleep(0.02)

    def shut_down(self, *nodes: int) -> None:
        self.kill(*nodes, how=signal.SIGTERM)
        self.forget_memos(*nodes)

    def resumes(self, n: int) -> bool:
        """Whether a write is taken within promise 5's time. A report of loss that lasts ends the wait."""
        until(lambda: self.state(n) == "lost" or self.put(n, "after", timeout=5), 25)
        return bool(until(lambda: self.put(n, "after", timeout=5), 5))

    def judge_whether_it_resumes(self, n: int) -> None:
        resumed = self.resumes(n)
        judge(not resumed, f"writes {'resume' if resumed else 'do not resume'}: {self.states()}")
