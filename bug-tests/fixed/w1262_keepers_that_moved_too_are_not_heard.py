"""A site is renumbered after a blackout: voters and keepers all return at new addresses, on their own disks.
Only the keepers have the last write.

`recover` must hear the keepers, and keep that write.
"""

import time

from plumbing import caulk, endpoints, judge, peer_url, until
from plumbing.power import Moment, need
from plumbing.racks import Racks

c = Racks("aabbc", "cd").resuming().found()
c.kill(1, 2)
c.write_for(3, 12)
moment = Moment(c, 3, 4, 5)
c.write(3, "precious")
c.cut_power(3, 4, 5, 11, 12)
c.forget_memos(1, 2)
moment.drop_later_writes()
need(c.holds(11, b"precious") and c.holds(12, b"precious"), "a copy on each keeper")

new = c.new_addresses(*c.all)
members = ",".join(f"n{n}={peer_url(20 + n)}" for n in c.all)
for n in c.keepers:
    at = 20 + n
    own = [f"--name=n{n}", f"--data-dir={c.dir(n)}", f"--initial-cluster={members},n{n}={peer_url(at)}"]
    c.start(at, flags=[*c.own_flags[n], *own])
c.start(*new)
time.sleep(15)
is_done, said = caulk("recover", "--accept-loss", endpoints(*c.running))
if not is_done:
    need(caulk("recover", "--accept-loss", "--gone=n11,n12", endpoints(*new))[0], "a recovery")
until(lambda: c.get(21, "precious") is not None)
judge(c.get(21, "precious") != ["v"], f"the write is {c.get(21, 'precious')}. recover first said: {said[:300]}")
