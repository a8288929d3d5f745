"""What an operator does to a cluster: backups, a change of leader, and running release 0.1."""

import contextlib
import subprocess
from collections.abc import Iterator
from pathlib import Path

from .cluster import Cluster, endpoints
from .etcd import PROGRAM
from .machine import CAULK, PROGRAMS, SCRATCH, launch, until
from .power import need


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


def release(version: str) -> Path:
    program = PROGRAMS / f"caulk-{version}"
    need(program.exists(), f"release {version}")
    return program


def release_0_1() -> Path:
    return release("0.1")


def old_cluster(size: int, flags: str = "") -> Cluster:
    """Founded by release 0.1."""
    cluster = Cluster(size, flags)
    cluster.start(*cluster.all, program=(release_0_1(), "serve"))
    need(until(lambda: launch(release_0_1(), "init", endpoints(*cluster.all)).wait() == 0), "a founding")
    need(until(lambda: cluster.put(1, "first")), "a write")
    return cluster
