"""Five members are restored from a backup. n4 and n5 stop, and the other three acknowledge a write. They stop too, and
n1's disk dies. Its new directory is made as the old one was, with `caulk restore`. n1, n4 and n5 start.

What happens: the new directory has the dead one's id, and denies its permits. So the three go on without the write.
What should: as with an empty directory, the cluster waits for n2 or n3.
"""

import time

from plumbing import Cluster, judge, until

old = Cluster(1).found()
backup = old.back_up()
old.cut_power(1)
old.wipe(1)
c, flags = Cluster(), ["--initial-cluster-token=second", "--bump-revision=1000000000"]
assert all(c.restore(n, backup, *flags) for n in c.all)
c.start(*c.all)
assert until(lambda: c.put(1, "key", "old") and c.all_count())
time.sleep(3)
c.kill(4, 5)
assert until(lambda: c.put(1, "key", "new"))
time.sleep(5)
c.kill(1, 2, 3)
c.wipe(1)
c.restore(1, backup, *flags)
c.start(1, 4, 5)
read = until(lambda: c.get(4, "key"), 20)
judge(read == ["old"], f"`new` was acknowledged, and a read gives {read}")
