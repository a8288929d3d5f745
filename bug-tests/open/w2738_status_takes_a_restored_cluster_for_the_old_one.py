"""A backup is restored on three new members. One has room for the file, but not to unpack it. No old cluster exists.

What happens: `caulk status` says that "the old cluster waits", and to put its directories back.
What should: it says that the restore waits for room on that member.
"""

import os

from plumbing import SCRATCH, Cluster, caulk, endpoints, judge, until
from plumbing.power import need
from plumbing.racks import Racks

old = Cluster(1, home=SCRATCH / "old").found()
need(all(old.put(1, f"k{n}", os.urandom(30_000)) for n in range(300)), "the keys")
backup = old.back_up()
old.kill(1)
c = Racks("---", flags="--retain-bytes=16MB")
c.use_small_disk(1, megabytes=12)
need(all(c.restore(n, backup) for n in c.all), "a restore")
c.start(*c.all)
need(until(lambda: all(c.states().values())), "members that run")
until(c.is_healthy, 15)
said = caulk("status", endpoints(*c.all))[1]
judge("the old cluster waits" in said, said)
