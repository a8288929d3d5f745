"""n1 is down while the cluster grows from three to five. Then n2 loses its disk and its memo, and n3, n4 and n5 are out of reach. The flags of
n1 and n2 list only the first three, and `caulk recover` is given all five endpoints.

What happened: it took two for a majority, and both sides went on.
What should: it refuses.
"""

from plumbing import Cluster, caulk, endpoints, initial_cluster, judge, peer_url, until

c = Cluster(3, "--fsync-window=200ms").found()
c.kill(1)
for n in (4, 5):
    assert until(lambda: "header" in c.call(3, "/v3/cluster/member/add", {"peerURLs": [peer_url(n)]}) or len(c.status(3)["members"]) == n)
    c.all.append(n)
    c.start(n)
    assert until(lambda: c.status(n).get("counts") and c.has_members(3, n), 60)
c.kill(2, 3, 4, 5)
c.forget_memos(2)
c.wipe(2)
c.start(1, 2, flags=[initial_cluster(1, 2, 3)])
assert until(lambda: caulk("recover", endpoints(1, 2, 3))[0]), "with three endpoints, it makes a plan"
judge(caulk("recover", endpoints(*c.all), "--accept-loss")[0], "two of five were recovered")
