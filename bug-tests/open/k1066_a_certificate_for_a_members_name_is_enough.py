"""n3 is down. Somebody with another certificate for its host runs an empty node at its address, without the cluster's token.

What happens: that node is told the token, and is sent every key.
What should: it learns nothing.
"""

from plumbing import Certified, judge, until
from plumbing.power import need

c = Certified(3, "--fsync-window=0 --segment-bytes=1MiB --initial-cluster-token=secret").found()
need(until(lambda: c.put(1, "key", "secret")), "a write")
c.cut_power(3)
c.wipe(3)
c.flags[-1] = "--initial-cluster-state=existing"
c.start(3)
read = until(lambda: c.get(3, "key"), 20)
judge(bool(read), f"it has read {read}")
