"""Two of five members are stopped, in a cluster without keepers. A client allows each write 2 s, as Patroni does by default.

What happens: each takes just over that.
What should: one is answered in time.
"""

import signal
import time

from plumbing import Cluster, judge, until
from plumbing.power import need

c = Cluster(5, "--segment-bytes=1MiB").found()
need(until(c.all_count), "five that count")
leader = c.leader()
c.kill(*[n for n in c.all if n != leader][:2], how=signal.SIGTERM)
need(until(lambda: c.put(leader, "key")), "a write that may take its time")
began = time.monotonic()
need(c.put(leader, "key"), "another")
took = time.monotonic() - began
judge(took > 2, f"it took {took:.3f} s")
