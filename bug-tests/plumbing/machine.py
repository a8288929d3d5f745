"""The program's own machine: its files and processes, and its verdict."""

import fcntl
import os
import resource
import socket
import struct
import subprocess
import sys
import time
from pathlib import Path

# xtask/src/bug_tests.rs sets both, and knows the exit status. A node would take CAULK_TEST_BIN for a setting.
PROGRAMS = Path(os.environ.pop("CAULK_TEST_BIN"))
DISK = Path(os.environ.pop("CAULK_TEST_DISK"))
SHOWS_THE_BUG = 10

CAULK = PROGRAMS / "caulk"
SCRATCH = DISK / "memory"
# What the machines remember of their clusters.
KEEPSAKES = SCRATCH / "keepsakes"
os.environ["CACHE_DIRECTORY"] = str(KEEPSAKES)


def judge(has_bug, evidence):
    """Ends the program. `evidence` is one line that says what was seen."""
    print(" ".join(evidence.split()), flush=True)
    os._exit(SHOWS_THE_BUG if has_bug else 0)


def until(test, seconds=30):
    """The first result of `test` that is true, or else its last."""
    end = time.monotonic() + seconds
    while not (result := test()) and time.monotonic() < end:
        time.sleep(0.1)
    return result


def launch(*words, **options):
    return subprocess.Popen([str(word) for word in words], text=True, **options)


def caulk(*words):
    """Runs a command to its end. Returns whether it succeeded, and all that it said."""
    command = launch(CAULK, *words, stdout=subprocess.PIPE, stderr=subprocess.STDOUT)
    said = command.communicate()[0].strip()
    print("$ caulk", *words, "\n" + said)
    return command.returncode == 0, said


def mount(folder, megabytes):
    """A file system in memory, which vanishes with the program."""
    folder.mkdir(parents=True)
    subprocess.run(["mount", "-t", "tmpfs", "-o", f"size={megabytes}m,mode=700", "scratch", folder], check=True)


def overwrite(path, offset, data):
    with open(path, "r+b") as file:
        file.seek(offset)
        file.write(data)
        file.flush()
        os.fsync(file.fileno())


def wrong_clock(seconds: float) -> dict[str, str]:
    """The environment of a process whose wall clock is so far ahead."""
    library = next(Path("/usr/lib").glob("*/faketime/libfaketimeMT.so.1"))
    clock = {"FAKETIME": f"{int(seconds):+d}", "DONT_FAKE_MONOTONIC": "1", "NO_FAKE_STAT": "1"}
    return {**os.environ, **clock, "LD_PRELOAD": str(library)}


def _prepare():
    if os.getpid() != 1:
        sys.exit("This needs namespaces of its own. Run it with `cargo xtask bug-tests NAME`.")
    set_interface_flags, up = 0x8914, 1
    fcntl.ioctl(socket.socket(), set_interface_flags, struct.pack("16sH22x", b"lo", up))
    most_files = resource.getrlimit(resource.RLIMIT_NOFILE)[1]
    resource.setrlimit(resource.RLIMIT_NOFILE, (most_files, most_files))
    mount(SCRATCH, megabytes=4000)
    # libfaketime keeps a lock here under its process's id, and the programs that run beside this one have the same ids.
    if not any(path.resolve().is_relative_to("/dev/shm") for path in (DISK, PROGRAMS, Path(__file__))):
        subprocess.run(["mount", "-t", "tmpfs", "shm", "/dev/shm"], check=True)


_prepare()
