"""n3 holds an acknowledged write, and is down until the others have trimmed it. It returns, jumps, and is fetching a
checkpoint when both other disks are lost. Its own disk has no damage, and still has the whole log from before the jump.

What happens: `caulk recover` gives up that log.
What should: it keeps it.
"""

import os

from plumbing import Cluster, caulk, endpoints, judge, until
from plumbing.power import need, needing


def has_the_entry(n):
    try:
        return any(b"PRECIOUS" in path.read_bytes() for path in c.segments(n))
    except FileNotFoundError:
        return has_the_entry(n)


def write_more():
    for key in range(20):
        need(until(lambda key=key: c.put(1, f"k{key}", os.urandom(1_000_000))), "a write")
    return not has_the_entry(1) and not has_the_entry(2)


with needing("a cluster"):
    c = Cluster(3, "--segment-bytes=1MiB --retain-bytes=4MiB --pin-bytes=4MiB --fsync-window=200ms").found()
need(until(lambda: c.put(1, "precious", "PRECIOUS")), "a write")
need(until(lambda: has_the_entry(3)), "a copy on n3")
c.kill(3)
need(until(write_more, 60), "a trim")

# The budget makes the fetch last 20 s.
c.start(3, flags=["--recovery-budget=1MB"])
need(until(lambda: "fetching checkpoint" in c.log(3).read_text()), "a jump")
c.cut_power(1, 2)
c.wipe(1, 2)
c.kill(3)
c.start(1, 2, 3)
need(until(lambda: set(c.states().values()) == {"lost"}), "a report of loss")
need(has_the_entry(3), "an intact copy")
need(caulk("recover", endpoints(1, 2, 3), "--accept-loss")[0], "a recovery")
answer = need(until(lambda: (found := c.get(3, "precious")) is not None and [found]), "a read")[0]
judge(answer != ["PRECIOUS"], f"after the recovery, the key reads {answer}")
