"""A member whose clock is ahead trims, as soon as it leads, history that `--retain-time` should keep.

What should happen: a revision that is under a minute old can still be read.
"""

import time

from plumbing import Cluster, b64, judge, until
from plumbing.machine import wrong_clock
from plumbing.operating import move_leader
from plumbing.power import need


def refusal():
    return c.call(1, "/v3/kv/range", {"key": b64("large"), "revision": first}).get("error", "")


c = Cluster(3, "--retain-time=10m --retain-bytes=8MB --segment-bytes=1MiB --pin-bytes=8MB")
c.start(1, 2)
c.start(3, env=wrong_clock(3600))
c.init()
move_leader(c, 1)
first = need(c.put(1, "large"), "a write")
c.write_megabytes(1, 30)
time.sleep(6)
need(not refusal(), "history that is kept under a right clock")
move_leader(c, 3)
c.write_megabytes(1, 1)
said = until(refusal, 15)
judge("compacted" in said, f"a read at revision {first}: {said or 'answered'}")
