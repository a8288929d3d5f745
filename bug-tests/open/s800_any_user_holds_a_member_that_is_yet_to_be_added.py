"""A user with no permission takes the hold of an address, at which root then adds a member.

What happens: that member is under a maintenance hold for years, which silences its alerts.
What should: only an administrator can hold a member.
"""

from plumbing import Cluster, judge, peer_url, until
from plumbing.holds import hold_lease
from plumbing.power import need, needing

with needing("a cluster with users"):
    c = Cluster(3, "--segment-bytes=1MiB --bcrypt-cost=4").found()
    need("header" in c.call(1, "/v3/auth/user/add", {"name": "nobody", "password": "nobody"}), "a user")
    root, nobody = c.turn_authentication_on(), c.sign_in("nobody")
c.call(1, "/v3/lease/grant", {"ID": hold_lease(4), "TTL": 9_000_000_000}, token=nobody)
member = {"peerURLs": [peer_url(4)], "isLearner": True}
need(until(lambda: "header" in c.call(1, "/v3/cluster/member/add", member, token=root)), "a new member")
held = until(lambda: c.status(1).get("held"), 10)
judge(held, f"a user with no permission has held {held}")
