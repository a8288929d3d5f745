"""A checkpoint's chunk ends after a key whose XXH3 is small, and is padded to a block. A client chooses only such keys.

What happens: each key of 8 bytes takes 4,096 in the checkpoint.
What should: a checkpoint is at most twice what the quota counts.
"""

import struct

from plumbing import Cluster, judge, until

MASK = 2**64 - 1


def rotate(word, by):
    return (word << by % 64 | word >> -by % 64) & MASK


def key_with_hash(word):
    """For eight bytes, XXH3 can be run backwards."""
    inverse = pow(0x9FB21C651E98DF25, -1, 2**64)
    word = (word ^ word >> 28 ^ word >> 56) * inverse & MASK
    word = (word ^ (word >> 35) + 8) * inverse & MASK
    for step in range(6):
        word ^= rotate(word, 49 << step) ^ rotate(word, 24 << step)
    word ^= 0x1CAD21F72C81017C ^ 0xDB979083E96DD4DE
    return struct.pack("<II", word >> 32, word & 0xFFFFFFFF)


c = Cluster(1, "--retain-bytes=8MB --segment-bytes=1MB").found()
for first in range(0, 16000, 128):
    assert c.put_keys(1, [key_with_hash(number << 16) for number in range(first, first + 128)])
filled = c.status(1)["last_index"]
assert until(lambda: c.put(1, "filler", bytes(500_000)) and c.status(1)["checkpoint_index"] >= filled, 60)
size = max(path.stat().st_size for path in c.dir(1).glob("checkpoint-*"))
counted = c.status(1)["state_bytes"]
judge(size > 2 * counted, f"the quota counts {counted / 1e6:.1f} MB, and a checkpoint takes {size / 1e6:.1f} MB")
