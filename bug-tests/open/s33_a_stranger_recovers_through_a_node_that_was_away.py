"""n3 is down while authentication is turned on. After an outage it is the first to start, with a plain-text port. A stranger
starts a blank node under n2's name, and runs `caulk recover` on the two. Then n1 and n2 return.

What happens: they follow n3, and set aside the users and all later writes. Anybody can then read and write.
What should: members that have seen authentication on follow no forced recovery that was made without an administrator.
"""

from plumbing import SCRATCH, Cluster, caulk, endpoints, initial_cluster, judge, until

c = Cluster(3, "--fsync-window=1s --bcrypt-cost=4").found()
assert c.put(1, "key", "old")
assert until(lambda: c.get(3, "key"))
c.cut_power(3)
assert until(lambda: c.put(1, "again"))
assert c.put(1, "key", "new", token=c.turn_authentication_on())
c.cut_power(1, 2)
c.start(3)

stranger = Cluster(3, "--fsync-window=1s", home=SCRATCH / "stranger")
stranger.home.mkdir()
stranger.start(4, flags=["--name=n2", initial_cluster(1, 3, 4).replace("n4=", "n2=")])
assert until(lambda: c.state(3) == "waiting" and stranger.state(4))
caulk("recover", "--accept-loss", endpoints(3, 4))
c.start(1, 2)
read = until(lambda: c.get(1, "key"))
judge(read is not None, f"a client with no user reads {read} from n1")
