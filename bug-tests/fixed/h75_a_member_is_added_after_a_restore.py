"""Three of five are restored. A fourth is added later, on its emptied directory, and its machine has not rebooted.

What happened: it took the old cluster from its memo, and was refused as a stranger for ever.
What should: it joins. But one that still has its files of the old cluster keeps them.
"""

import signal

from plumbing import Cluster, judge, peer_url, until

c = Cluster(5).found()
assert c.put(1, "key")
backup = c.back_up()
old = c.status(5)["cluster_id"]
c.kill(*c.all, how=signal.SIGTERM)
c.wipe(1, 2, 3, 4)
c.all = [1, 2, 3]
for node in c.all:
    assert c.restore(node, backup)
c.start(*c.all)
assert until(c.is_healthy)

for node in (5, 4):
    add = {"peerURLs": [peer_url(node)]}
    assert until(lambda: "Peer URLs already exists" in str(c.call(1, "/v3/cluster/member/add", add)))
    c.all.append(node)
    c.start(node, flags=["--initial-cluster-state=existing"])
has_joined = until(lambda: c.status(4).get("counts"), 45)
assert until(lambda: c.status(5).get("cluster_id")) == old
judge(not has_joined, str(c.states()))
