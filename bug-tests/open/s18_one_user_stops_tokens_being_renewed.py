"""A user with no permissions signs in over 65,536 times, and keeps the tokens in use: most by open streams, and the rest by
calls. Root then signs in, and calls every few seconds.

What happens: a node renews only the first 65,536 tokens in use, so root's ends while it is in use.
What should: a token ends only once it has gone unused.
"""

import queue
import threading
import time

from plumbing import Cluster, b64, judge
from plumbing.grpc import Connection, field

TTL = 30
tokens, not_held = queue.Queue(), []


def keep_token(data):
    if data[-34:-32] == b"\x12\x20":
        tokens.put(data[-32:].decode())


def sign_in():
    hoarder.call("/etcdserverpb.Auth/Authenticate", field(1, b"user") + field(2, b"user"))


def keep_using():
    user = Connection(1)
    while True:
        for token in list(not_held):
            user.await_answers(but=200)
            user.call("/grpc.health.v1.Health/Check", b"", token=token)
        time.sleep(1)


c = Cluster(1, f"--bcrypt-cost=4 --auth-token-ttl={TTL}").found()
assert "header" in c.call(1, "/v3/auth/user/add", {"name": "user", "password": "user"})
c.turn_authentication_on()
hoarder = Connection(1, on_data=keep_token)
for _ in range(200):
    sign_in()
# One address may not have that many streams.
for address in range(3, 18):
    holder = Connection(1, source=(f"127.0.0.{address}", 0))
    for _ in range(4000):
        holder.call("/etcdserverpb.Watch/Watch", end=False, token=tokens.get())
        sign_in()
    assert holder.ended == 0, "streams were refused"
threading.Thread(target=keep_using, daemon=True).start()
for _ in range(6000):
    not_held.append(tokens.get())
    sign_in()
time.sleep(5)
root, began = c.sign_in("root"), time.monotonic()
while (age := time.monotonic() - began) < TTL * 1.5:
    if "invalid auth token" in c.call(1, "/v3/kv/range", {"key": b64("key")}, token=root).get("error", ""):
        judge(True, f"root's token, in constant use, ended after {age:.0f} s")
    time.sleep(3)
judge(False, "root's token lives on")
