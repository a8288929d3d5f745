"""n1 and n2 stop. n3's disk and two empty ones are recovered at new addresses, and overwrite a key. Against the runbook,
n1 and n2 then run again, while the new machines are silent.

What happens: they answer a linearizable read with the overwritten value, and take writes.
What should: they refuse.
"""

import signal

from plumbing import caulk, endpoints, judge, until
from plumbing.power import need, needing
from plumbing.racks import Racks

with needing("a cluster"):
    c = Racks("---", flags="--fsync-window=0").found()
c.write(1, "key", "old")
c.kill(1, 2)
c.cut_power(3)
moved = c.new_addresses(3)
c.start(*moved)
need(until(lambda: caulk("recover", "--accept-loss", endpoints(*moved))[0]), "a recovery")
c.write(23, "key", "new")
c.send_signal(signal.SIGSTOP, *moved)
c.start(1, 2)
read = until(lambda: c.get(1, "key"), 15)
judge(read == ["old"], f"`new` was acknowledged. n1 reads {read}, and gives a write revision {c.put(1, 'other')}")
