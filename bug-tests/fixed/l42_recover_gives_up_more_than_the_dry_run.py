"""n5 is behind and three have lost their disks, so only n4 has the write. The dry run says that it is kept. n4 is down for a
moment when the operator accepts that.

What happened: `--accept-loss` made a new plan without n4, and applied it.
What should: it stops, and keeps the write once n4 is back.
"""

from plumbing import Cluster, caulk, endpoints, judge, until

c = Cluster(5, "--fsync-window=200ms").resuming().found()
c.kill(5)
assert until(lambda: c.put(4, "key"))
assert until(lambda: c.get(4, "key") == ["v"])
c.cut_power(1, 2, 3, 4)
c.wipe(1, 2, 3)
c.start(*c.all)
everyone = endpoints(*c.all)
assert until(lambda: c.state(4) == c.state(5) == "lost" and caulk("recover", everyone)[0])

c.kill(4)
if caulk("recover", everyone, "--accept-loss")[0]:
    judge(True, "it went on without n4")
c.start(4)
assert until(lambda: c.state(4) == "lost" and caulk("recover", everyone)[0])
c.kill(4)
if caulk("recover", everyone, "--accept-loss", "--without-memory")[0]:
    judge(True, "--without-memory gave up what is on n4's disk")
c.start(4)
assert until(lambda: c.state(4) == "lost" and caulk("recover", everyone, "--accept-loss")[0])
judge(until(lambda: c.get(1, "key")) != ["v"], "the write was given up")
