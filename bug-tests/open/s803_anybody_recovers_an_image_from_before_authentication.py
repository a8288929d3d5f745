"""A cluster with users loses every disk. n1 gets an image from before authentication was turned on.

What happens: anybody can run `caulk recover`, and then read the image's keys.
What should: it takes an administrator.
"""

import shutil

from plumbing import SCRATCH, caulk, endpoints, judge, until
from plumbing.power import need, needing
from plumbing.racks import Racks

with needing("a cluster with users, and an older image"):
    c = Racks("---", flags="--fsync-window=0 --bcrypt-cost=4").found()
    c.write(1, "secret")
    need(until(lambda: c.holds(1, b"secret")), "a copy on n1")
    c.kill(1)
    shutil.copytree(c.dir(1), SCRATCH / "image")
    c.start(1)
    need(until(c.all_count), "three members that count")
    c.turn_authentication_on()
c.cut_power(*c.all)
c.wipe(*c.all)
(SCRATCH / "image").rename(c.dir(1))
c.start(*c.all)
need(until(lambda: all(c.states().values())), "three members that run")
is_recovered = until(lambda: caulk("recover", "--accept-loss", endpoints(*c.all))[0], 10)
read = is_recovered and c.get(1, "secret")
judge(read == ["v"], f"without a password, recover succeeds: {is_recovered}. A read gives {read}")
