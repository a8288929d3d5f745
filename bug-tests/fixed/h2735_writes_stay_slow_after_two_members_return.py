"""Two of five voters, whose disks move 4 MB a second, miss 150 MB of writes. They restart with no loss of power.

Without the fix: they acknowledge new entries only after all that they missed, so each write takes 2 s until then.
What should happen: writes are quick again within 30 s.
"""

import os
import time

from plumbing import Cluster, judge, until
from plumbing.grpc import Connection, field
from plumbing.operating import move_leader
from plumbing.power import need
from plumbing.slow_disk import slow_disk, slow_down

c, disk = Cluster(5).found(), slow_disk(megabytes_a_second=4)
move_leader(c, to=1)
c.kill(4, 5)
writer = Connection(1)
for number in range(15_000):
    writer.call("/etcdserverpb.KV/Put", field(1, b"k%d" % (number % 100)) + field(2, os.urandom(10_000)))
    writer.await_answers(but=1500)
writer.await_answers()
c.start(4, 5, env=disk)
need(until(lambda: c.state(4) and c.state(5)), "two members that run")
slow_down()
began = time.monotonic()
until(lambda: c.seconds_to_write(1) < 1, 60)
slow_for = time.monotonic() - began
judge(slow_for > 30, f"writes were slow for {slow_for:.0f} s")
