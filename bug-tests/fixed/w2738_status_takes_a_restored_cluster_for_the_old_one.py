"""A backup is restored on three new members. One has room for the file, but not to unpack it. No old cluster exists.

`caulk status` must not say that an old cluster waits, nor advise putting its directories back.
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
need(until(lambda: "No space" in c.status(1).get("detail", "") and c.status(2).get("waiting_for") == ["n1"]), "a wait")
said = caulk("status", endpoints(*c.all))[1]
judge("the old cluster waits" in said, said)
