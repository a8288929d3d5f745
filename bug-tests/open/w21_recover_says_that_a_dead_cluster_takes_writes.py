"""Three followers are wiped and restarted, and `caulk recover` is run at once. A long election timeout widens the moment.

What happens: the leader has not yet stepped down, so `recover` says that the cluster takes writes.
What should: it says so only of a cluster that does.
"""

from plumbing import Cluster, caulk, endpoints, judge, until

c = Cluster(flags="--election-timeout=5000").found()
assert c.put(1, "key")
leader = c.leader()
three = [n for n in c.all if n != leader][:3]
c.cut_power(*three)
c.wipe(*three)
c.start(*three)
assert until(lambda: all(c.state(n) for n in three))
_, said = caulk("recover", endpoints(*c.all))
is_taken = bool(c.put(leader, "key"))
judge("takes writes" in said and not is_taken, f"A write is taken: {is_taken}. recover says: {said}")
