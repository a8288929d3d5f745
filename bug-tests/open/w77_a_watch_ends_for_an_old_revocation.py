"""A follower is cut off for a few seconds. Meanwhile a user's role is revoked, 12 MB are written, and the role is granted again. After that, the user opens a watch there.

What happens: the watch is created, and then cancelled with "permission denied", although the user has had the permission ever since it began.
What should: it gets its events.
"""

import json
import subprocess

from plumbing import Cluster, b64, judge, until

c = Cluster(5, "--bcrypt-cost=4").found()
root = c.turn_authentication_on()
leader = c.leader()


def auth(path, **body):
    assert "header" in c.call(leader, f"/v3/auth/{path}", body, token=root), path


auth("role/add", name="r")
auth("role/grant", name="r", perm={"permType": "READ", "key": b64("k")})
auth("user/add", name="u", password="u")
auth("user/grant", user="u", role="r")
token = c.sign_in("u")
follower = leader % 5 + 1
assert c.get(follower, "k", token=token) == []
# Its links are either dialled by it, or taken on its port.
links = subprocess.run(["ss", "-Htnp"], capture_output=True, text=True).stdout.splitlines()
ends = [line.split()[3:5] for line in links if f"pid={c.running[follower].pid}," in line]
rules = [f"add rule ip t c tcp sport {far.split(':')[1]} tcp dport {near.split(':')[1]} drop" for near, far in ends if ":130" in near + far]
subprocess.run(["nft", "add table ip t; add chain ip t c { type filter hook input priority 0; }; " + "; ".join(rules)], check=True)
auth("user/revoke", name="u", role="r")
for _ in range(12):
    assert c.put(leader, "other", bytes(1_000_000), token=root)
auth("user/grant", user="u", role="r")
watch = c.send(follower, "/v3/watch", {"create_request": {"key": b64("k")}}, token=token)
assert json.loads(watch.readline())["result"]["created"]
subprocess.run(["nft", "flush ruleset"], check=True)
assert c.put(leader, "k", token=root)
news = json.loads(watch.readline())
judge("events" not in news.get("result", {}), f"the watch was told: {news}")
