"""Three members are rebooted in turn, and each has much to fetch. The next is stopped once `/health` passes.

What happens: it passes on members that may not vote yet, so the last stop leaves nobody who could lead.
What should: writes go on, as they do with etcd.
"""

import signal

from plumbing import Cluster, judge, until

c = Cluster(3).found()
leader = c.leader()
followers = [n for n in c.all if n != leader]
for n in followers:
    c.cut_power(n)
    c.write_megabytes(leader, 3)
    c.start(n, flags=["--recovery-budget=10kB"])
    if not until(lambda n=n: c.passes(n, "/health"), 10):
        break
else:
    c.kill(leader, how=signal.SIGTERM)
judge(not c.put(followers[0], "key"), f"the states are {c.states()}")
