"""What an operator does to a cluster: backups, a change of leader, and what older releases left."""

import contextlib
import subprocess
import time
from collections.abc import Iterator
from pathlib import Path

from .cluster import Cluster, endpoints, initial_cluster, peer_url
from .etcd import PROGRAM
from .machine import CAULK, PROGRAMS, SCRATCH, launch, until
from .power import need

FIXTURES = Path(__file__).parents[2] / "crates/fixtures"
BACKUP_OF_0_1 = FIXTURES / "version-1/backup"


def etcdctl(n: int, *words: str) -> tuple[bool, str]:
    """Returns whether it succeeded, and all that it said."""
    done = subprocess.run([PROGRAM.with_name("etcdctl"), endpoints(n), *words], capture_output=True, check=False)
    return done.returncode == 0, (done.stdout + done.stderr).decode()


def snapshot(n: int) -> Path:
    path = SCRATCH / "snapshot"
    need(etcdctl(n, "snapshot", "save", str(path))[0], "a snapshot")
    return path


@contextlib.contextmanager
def follow(
    folder: Path, nodes: list[int], *flags: str, env: dict[str, str] | None = None
) -> Iterator["subprocess.Popen[str]"]:
    """Runs `caulk backup follow`. The block begins once the folder has a backup."""
    follower = launch(CAULK, "backup", "follow", f"--dir={folder}", endpoints(*nodes), *flags, env=env)
    need(until(lambda: list(folder.glob("backup-*"))), "a first backup")
    yield follower
    follower.terminate()
    follower.wait()


def move_leader(cluster: Cluster, to: int) -> None:
    def leads() -> bool:
        target = cluster.call(to, "/v3/maintenance/status", {}).get("header", {}).get("member_id")
        cluster.call(cluster.leader(), "/v3/maintenance/transfer-leadership", {"targetID": target})
        return cluster.leader() == to

    need(until(leads), f"n{to} as the leader")


def last_release() -> Path:
    program = PROGRAMS / "caulk-0.3"
    need(program.exists(), "release 0.3")
    return program


def restore_with(program: Path, cluster: Cluster, n: int, backup: Path) -> None:
    """Restores that member with `program`, and starts it with that."""
    where = [f"--name=n{n}", f"--data-dir={cluster.dir(n)}", f"--run-dir={cluster.run_dir(n)}"]
    members = [initial_cluster(*cluster.all), f"--initial-advertise-peer-urls={peer_url(n)}"]
    need(launch(program, "restore", backup, *where, *members).wait() == 0, "a restore")
    cluster.start(n, program=(program, "serve"))


def long_revision() -> int:
    """What release 0.1 would go on from if it restored a backup now: the time in microseconds."""
    return time.time_ns() // 1000
