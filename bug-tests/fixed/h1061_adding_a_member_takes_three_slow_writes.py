"""With users, two of five members are down, so that each write takes a window. Root adds a member.

Without the fix: that takes three windows, and etcdctl gives up.
What should happen: it takes less than two.
"""

import signal
import time

from plumbing import Cluster, judge, peer_url, until
from plumbing.power import need, needing

with needing("a cluster with users"):
    c = Cluster(5, "--bcrypt-cost=4 --fsync-window=3s --segment-bytes=1MiB").found()
    assert until(c.all_count)
    root = c.turn_authentication_on()
leader = c.leader()
need("ID" in c.call(leader, "/v3/lease/grant", {"TTL": 600}, token=root), "a lease")
c.kill(*[n for n in c.all if n != leader][:2], how=signal.SIGTERM)
need(until(lambda: c.put(leader, "key", token=root)), "a slow write")
began = time.monotonic()
added = c.call(leader, "/v3/cluster/member/add", {"peerURLs": [peer_url(6)], "isLearner": True}, token=root)
took = time.monotonic() - began
need("header" in added and c.leader() == leader, f"an addition under one leader: {added}")
judge(took > 6, f"it took {took:.1f} s")
