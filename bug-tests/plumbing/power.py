"""Disks that drop or tear their last writes in a power cut."""

import contextlib
import os
import time
from collections.abc import Iterator
from pathlib import Path
from typing import TypeVar

from .cluster import Cluster

T = TypeVar("T")
Files = dict[int, tuple[str, bytes]]

WINDOW = 2.0
SECTOR = 512
NOT_STAGED = 11


def need(fact: T, what: str) -> T:
    """Like `assert`, for a step that a busy machine can miss."""
    if not fact:
        print(f"it takes {what}", flush=True)
        os._exit(NOT_STAGED)
    return fact


@contextlib.contextmanager
def needing(what: str) -> Iterator[None]:
    """Like `need`, for steps that `assert`, or that take an answer's fields for granted."""
    try:
        yield
    except (AssertionError, KeyError):
        need(False, what)


def _by_inode(folder: Path) -> dict[int, Path]:
    """The log comes last. It only grows, so reading in this order gives a state that the disk could have had."""
    entries = sorted(os.scandir(folder), key=lambda it: (it.name.startswith("log-"), it.name))
    return {it.inode(): Path(it.path) for it in entries if "reserve" not in it.name}


def read_disk(folder: Path) -> Files:
    files = {}
    for inode, path in _by_inode(folder).items():
        with contextlib.suppress(FileNotFoundError):
            files[inode] = (path.name, path.read_bytes())
    return files


def _put_back(folder: Path, files: Files, tears: bool) -> None:
    """In place, or the node would see that its files are copies."""
    present = {inode: path.rename(folder / str(inode)) for inode, path in _by_inode(folder).items()}
    for inode, (name, old) in files.items():
        data = bytearray(old)
        new = present.pop(inode).rename(folder / name).read_bytes() if inode in present else b""
        if tears:
            for at in range(0, min(len(old), len(new)), 2 * SECTOR):
                data[at : at + SECTOR] = new[at : at + SECTOR]
        (folder / name).touch(0o600)
        (folder / name).write_bytes(data)
    for path in present.values():
        path.unlink()


class Moment:
    """What some disks hold now. Once their nodes are down, they can go back to it."""

    def __init__(self, cluster: Cluster, *nodes: int) -> None:
        self.at = time.monotonic()
        self.disks = {cluster.dir(n): read_disk(cluster.dir(n)) for n in nodes}

    def age(self) -> float:
        return time.monotonic() - self.at

    def drop_later_writes(self, at_most: float = WINDOW, tears: bool = False) -> None:
        """With `tears`, every other sector of those writes lands."""
        need(self.age() < at_most, f"a power cut within {at_most} s")
        for folder, files in self.disks.items():
            _put_back(folder, files, tears)
