"""A member has the disk that the manual asks for. Its keys have three bytes, and its values one.

Without the fix: a checkpoint finds no room, so the log fills the disk for good.
What should: the keys fit.
"""

from plumbing import judge, until
from plumbing.racks import Racks

KEYS, RETAIN, PIN, SEGMENT = 100_000, 1 << 20, 256 << 10, 64 << 10
c = Racks("-", flags=f"--retain-bytes={RETAIN} --pin-bytes={PIN} --segment-bytes={SEGMENT} --fsync-window=0s --max-txn-ops=500")
c.use_small_disk(1, megabytes=(RETAIN * 3 // 2 + PIN + 6 * 4 * KEYS + 17 * SEGMENT) // 2**20 + 1)
c.found()


def put(first):
    keys = [(i % KEYS).to_bytes(3, "big") for i in range(first, first + 500)]
    return until(lambda: c.put_keys(1, keys), 15)


refused = next((first for first in range(0, 4 * KEYS, 500) if not put(first)), None)
judge(refused is not None, f"the first put to be refused for 15 s: {refused}")
