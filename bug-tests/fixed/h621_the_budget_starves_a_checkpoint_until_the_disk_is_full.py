"""A member has the disk that the manual asks for, and its client writes more than --recovery-budget.

Without the fix: the log takes the room of a checkpoint that waits for the budget, and every later write is refused.
What should: the checkpoint is written in time.
"""

import os
import time

from plumbing import judge, until
from plumbing.racks import Racks

KEYS, VALUE, RETAIN, PIN, SEGMENT = 100, os.urandom(200_000), 16 << 20, 4 << 20, 1 << 20
c = Racks("-", flags=f"--retain-bytes={RETAIN} --pin-bytes={PIN} --recovery-budget=1MB --fsync-window=200ms")
c.use_small_disk(1, megabytes=(RETAIN * 3 // 2 + PIN + 6 * KEYS * len(VALUE) + 17 * SEGMENT) // 2**20 + 1)
c.found()


def put(number):
    time.sleep(0.015)
    return until(lambda: c.put(1, f"key{number % KEYS}", VALUE), 20)


refused = next((number for number in range(10 * KEYS) if not put(number)), None)
judge(refused is not None, f"the first put to be refused for 20 s: {refused}")
