"""Something else fills three disks. Their segments have room, so they take writes. They lose power, and each comes back
with one flipped bit, in an entry that the other four have intact.

What happens: a repair in place needs new blocks for its journal, and fails for ever. The cluster takes no writes.
What should: the three repair themselves.
"""

import contextlib
import time
from concurrent.futures import ThreadPoolExecutor

from plumbing import Cluster, judge, mount, overwrite

c, rack = Cluster(), (1, 2, 3)
for n in rack:
    mount(c.dir(n), megabytes=20)
c.found()
values = [b"<value %d>" % number for number in range(200)]
# Entries share a block only if several are written at once.
with ThreadPoolExecutor(16) as pool:
    assert all(pool.map(lambda value: c.put(1, "key", value), values))
for n in rack:
    with contextlib.suppress(OSError):
        (c.dir(n) / "something-else").write_bytes(bytes(24 << 20))
assert c.put(1, "while the disks are full")
time.sleep(1)
c.cut_power(*rack)
for n in rack:
    segment = c.segments(n)[0]
    places = [at for at in map(segment.read_bytes().index, values) if at % 4096 > 256]
    overwrite(segment, places[len(places) * n // 4], b"=")
c.start(*rack)
seconds = c.seconds_to_write(5)
judge(seconds > 30, f"no write for {seconds:.0f} s. n1: {c.status(1).get('detail')}")
