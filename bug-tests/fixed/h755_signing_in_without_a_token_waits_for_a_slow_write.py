"""A follower of three is stopped, so that each write takes a window. Two users who have signed in before do so again, with no token.

Without the fix: each waits for a new token.
What should happen: each gets one of its own user's at once. A wrong password gets none, and a new password ends them.
"""

import signal
import time

from plumbing import Cluster, judge, until
from plumbing.power import need, needing


def sign_in(name, password):
    return c.call(1, "/v3/auth/authenticate", {"name": name, "password": password}).get("token")


def refusal(token):
    return c.call(1, "/v3/auth/user/list", {}, token=token).get("error", "")


with needing("a cluster with users"):
    c = Cluster(3, "--bcrypt-cost=4 --fsync-window=3s --segment-bytes=1MiB").found()
    assert until(c.all_count) and "header" in c.call(1, "/v3/auth/user/add", {"name": "user", "password": "user"})
    root = c.turn_authentication_on()
    c.sign_in("user")
c.kill(2 if c.leader() == 3 else 3, how=signal.SIGTERM)
need(until(lambda: c.put(1, "key", token=root)), "a slow write")
tokens, took = {}, []
for name in "root", "user":
    began = time.monotonic()
    tokens[name] = until(lambda name=name: sign_in(name, name))
    took.append(round(time.monotonic() - began, 1))
are_own = not refusal(tokens["root"]) and "denied" in refusal(tokens["user"]) and not sign_in("user", "wrong")
need("header" in c.call(1, "/v3/auth/user/changepw", {"name": "user", "password": "new"}, token=root), "a new password")
has_ended = "invalid" in refusal(tokens["user"]) and "denied" in refusal(until(lambda: sign_in("user", "new")))
judge(min(took) >= 3 or not are_own or not has_ended, f"they took {took} s, are their own: {are_own}, and end: {has_ended}")
