"""A member has the disk that the manual asks for. Another program keeps it full for a while. Its data is then deleted
in steps, while a client goes on writing.

What happens: the log takes each piece of room, so no checkpoint ever fits, and writes stop for good.
What should: they resume.
"""

import contextlib
import itertools
import os
import time

from plumbing import judge, until
from plumbing.power import need
from plumbing.racks import Racks

KEYS, VALUE, RETAIN, PIN, SEGMENT, STEP = 100, os.urandom(100_000), 4 << 20, 1 << 20, 256 << 10, 4 << 20
c = Racks("-", flags=f"--retain-bytes={RETAIN} --pin-bytes={PIN} --segment-bytes={SEGMENT} --fsync-window=0s")
c.use_small_disk(1, megabytes=(RETAIN * 3 // 2 + PIN + 6 * KEYS * len(VALUE) + 17 * SEGMENT) // 2**20 + 1)
c.found()
keys = itertools.cycle(range(KEYS))
other = c.dir(1).parent / "other"


def puts(count, patience):
    return all(until(lambda: c.put(1, f"key{next(keys)}", VALUE), patience) for _ in range(count))


need(puts(2 * KEYS, 15), "a state")
for _ in range(50):
    with other.open("ab", buffering=0) as file, contextlib.suppress(OSError):
        while True:
            file.write(bytes(SEGMENT))
    c.put(1, f"key{next(keys)}", VALUE)
    time.sleep(0.05)
while size := other.stat().st_size:
    os.truncate(other, max(0, size - STEP))
    puts(KEYS, 2)
judge(not puts(6 * KEYS, 15), f"the other data is gone, and {os.statvfs(other).f_bavail >> 8} MB are free")
