"""A user with no permission takes the holds of two addresses, and ends the one that root took of the second. Root then
adds members there.

What should happen: only root's hold is in force. A repeated addition does not end the hold of a member.
"""

from plumbing import Cluster, judge, peer_url, until
from plumbing.holds import hold_lease, reserved_hold_lease
from plumbing.power import need, needing

with needing("a cluster with users"):
    c = Cluster(3, "--segment-bytes=1MiB --bcrypt-cost=4").found()
    need("header" in c.call(1, "/v3/auth/user/add", {"name": "nobody", "password": "nobody"}), "a user")
    root, nobody = c.turn_authentication_on(), c.sign_in("nobody")


def add(n):
    return c.call(1, "/v3/cluster/member/add", {"peerURLs": [peer_url(n)], "isLearner": True}, token=root)


for lease in hold_lease(2), reserved_hold_lease(5):
    need("ID" in c.call(1, "/v3/lease/grant", {"ID": lease, "TTL": 600}, token=root), "root's hold")
for lease in hold_lease(4), reserved_hold_lease(4), hold_lease(5):
    c.call(1, "/v3/lease/grant", {"ID": lease, "TTL": 9_000_000_000}, token=nobody)
c.call(1, "/v3/lease/revoke", {"ID": reserved_hold_lease(5)}, token=nobody)
need(until(lambda: "exists" in str(add(2))), "a repeated addition")
for n in 4, 5:
    need(until(lambda n=n: "header" in add(n)), "a new member")
is_right = until(lambda: sorted(c.status(1).get("held", [])) == [peer_url(2), peer_url(5)], 10)
judge(not is_right, f"the holds are {c.status(1).get('held')}")
