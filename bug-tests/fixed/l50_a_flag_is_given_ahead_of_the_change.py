"""n1 is given the flag for five while the cluster has three. It is frozen while n4 and n5 join. Then n2 loses its disk and starts with its
old flag, and the other three are out of reach.

What happened: n1 had followed a leader, so `caulk recover` passed over its flag, and took two for a majority.
What should: it refuses.
"""

import signal

from plumbing import Cluster, caulk, endpoints, initial_cluster, judge, peer_url, until

c = Cluster(3, "--fsync-window=200ms").resuming().found()
c.kill(1)
c.start(1, flags=[initial_cluster(1, 2, 3, 4, 5)])
assert until(lambda: c.put(1, "key")) and until(lambda: c.status(1).get("counts"))
c.send_signal(signal.SIGSTOP, 1)
# So that no news of the change waits in n1's sockets.
c.kill(2, 3)
c.start(2, 3)
assert until(lambda: c.put(3, "key"))
for n in (4, 5):
    assert until(lambda: "header" in c.call(3, "/v3/cluster/member/add", {"peerURLs": [peer_url(n)]}) or len(c.status(3)["members"]) == n)
    c.all.append(n)
    c.start(n)
    assert until(lambda: c.status(n).get("counts") and c.has_members(3, n), 60)
c.cut_power(2, 3, 4, 5)
c.wipe(2)
c.send_signal(signal.SIGCONT, 1)
c.start(2, flags=[initial_cluster(1, 2, 3)])
assert until(lambda: c.state(2) == "waiting")
went_on, printed = caulk("recover", endpoints(1, 2, 3))
assert went_on or "3 members must answer" in printed
judge(went_on, "two of five would be recovered")
