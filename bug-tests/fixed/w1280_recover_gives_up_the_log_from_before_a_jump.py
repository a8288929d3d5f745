"""n3 holds three acknowledged writes, and is down until the others have trimmed them. It returns, jumps, and is fetching
a checkpoint when both other disks are lost. Its own still has the log from before the jump, with the second write ruined.

`caulk recover` must keep the first write, and list the third and set it aside. It used to delete both without a word.
"""

import os
import re

from plumbing import Cluster, caulk, endpoints, judge, until
from plumbing.power import need, needing


def has_the_entry(n):
    try:
        return any(b"STRANDED" in path.read_bytes() for path in c.segments(n))
    except FileNotFoundError:
        return has_the_entry(n)


def write_more():
    for key in range(20):
        need(until(lambda key=key: c.put(1, f"k{key}", os.urandom(1_000_000))), "a write")
    return not has_the_entry(1) and not has_the_entry(2)


with needing("a cluster"):
    c = Cluster(3, "--segment-bytes=1MiB --retain-bytes=4MiB --pin-bytes=4MiB --fsync-window=200ms").found()
for name in "precious", "ruined", "stranded":
    need(until(lambda name=name: c.put(1, name, name.upper())), "a write")
need(until(lambda: has_the_entry(3)), "a copy on n3")
c.kill(3)
need(until(write_more, 60), "a trim")

# The budget makes the fetch last 20 s.
c.start(3, flags=["--recovery-budget=1MB"])
need(until(lambda: "fetching checkpoint" in c.log(3).read_text()), "a jump")
c.cut_power(1, 2)
c.wipe(1, 2)
c.kill(3)
need(has_the_entry(3), "the old log")
c.ruin(3, b"RUINED")
c.start(1, 2, 3)
need(until(lambda: set(c.states().values()) == {"lost"}), "a report of loss")
recovered, said = caulk("recover", endpoints(1, 2, 3), "--accept-loss")
# If n3 led when it was killed, nothing shows that the next leader went on from its log.
if branches := re.findall(r"^Branch +((\d+)-\w+)", said, re.MULTILINE):
    longest = max(branches, key=lambda branch: int(branch[1]))[0]
    recovered, said = caulk("recover", endpoints(1, 2, 3), "--accept-loss", f"--keep={longest}")
need(recovered, "a recovery")
answer = need(until(lambda: (found := c.get(3, "precious")) is not None and [found]), "a read")[0]
is_listed, is_set_aside = "stranded" in said, "stranded" in caulk("aside", f"--data-dir={c.dir(3)}")[1]
judge(answer != ["PRECIOUS"] or not is_listed or not is_set_aside, f"{answer=}, {is_listed=}, {is_set_aside=}")
