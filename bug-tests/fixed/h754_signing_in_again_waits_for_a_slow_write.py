"""One member of three is down. A client signs in again, with its token, as etcd's Go client does before it renews leases
on a new stream.

What happened: it waited a whole window for a new token, and short leases ran out.
What should: it gets its own token back at once. Without the password, or as another user, it never does.
"""

import time

from plumbing import Cluster, judge, until

WINDOW = 6


def sign_in(name, password, token):
    return c.call(follower, "/v3/auth/authenticate", {"name": name, "password": password}, token=token).get("token")


c = Cluster(3, f"--fsync-window={WINDOW}s --bcrypt-cost=4").found()
assert until(c.all_count)
root = c.turn_authentication_on()
leader = c.leader()
follower, other = (n for n in c.all if n != leader)
assert "header" in c.call(leader, "/v3/auth/user/add", {"name": "app", "password": "app"}, token=root)

assert sign_in("root", "wrong", root) is None
app = sign_in("app", "app", root)
assert app not in (None, root)
assert "header" in c.call(leader, "/v3/auth/user/changepw", {"name": "app", "password": "new"}, token=root)
assert sign_in("app", "new", app) not in (None, app)

c.kill(other)
began = time.monotonic()
token = sign_in("root", "root", root)
took = time.monotonic() - began
judge(token != root or took >= WINDOW, f"signing in took {took:.1f} s")
