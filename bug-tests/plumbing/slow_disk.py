"""Disks that turn slow on demand. They need a C compiler."""

import os
from pathlib import Path

from .machine import SCRATCH, launch
from .power import need

LIBRARY, SWITCH = SCRATCH / "slow_disk.so", SCRATCH / "slow"


def slow_disk(megabytes_a_second: int = 1000, read_ms: int = 0) -> dict[str, str]:
    """The environment of nodes that each have such a disk, from `slow_down` on."""
    need(launch("cc", "-shared", "-fPIC", "-o", LIBRARY, Path(__file__).with_suffix(".c")).wait() == 0, "a C compiler")
    speed = {"SLOW_MEGABYTES": str(megabytes_a_second), "SLOW_READ_MS": str(read_ms)}
    return {**os.environ, **speed, "SLOW_WHILE": str(SWITCH), "LD_PRELOAD": str(LIBRARY)}


def slow_down() -> None:
    SWITCH.touch()
