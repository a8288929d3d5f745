"""The leader of three is stopped cleanly. A client signs in without its token, and renews a lease, as etcd's Go client
3.4 does. With a lease of 5 s, that client may have under 3 s for both. Its user has not signed in at that member before.

What happens: each takes a window of 2 s.
What should: a renewed lease of 5 s outlasts slow writes.
"""

import signal
import time

from plumbing import Cluster, judge, until


def sign_in():
    return c.call(stays, "/v3/auth/authenticate", {"name": "root", "password": "root"}).get("token")


c = Cluster(3, "--bcrypt-cost=4").found()
assert until(c.all_count)
lease = c.call(1, "/v3/lease/grant", {"TTL": 60}, token=c.turn_authentication_on())["ID"]
leader = c.leader()
stays = 3 if leader == 2 else 2
c.kill(leader, how=signal.SIGTERM)
began = time.monotonic()
token = until(sign_in)
assert until(lambda: "result" in c.call(stays, "/v3/lease/keepalive", {"ID": lease}, token=token))
took = time.monotonic() - began
judge(took > 3, f"the renewal was answered after {took:.1f} s")
