"""n3 is removed and left running, and a user is then deleted. Sixteen more members come and go, so that the others forget n3.

n3 goes on refusing that user. It used to forget its own removal, and let the user read its old keys again.
"""

from plumbing import Cluster, judge, until
from plumbing.cluster import b64

c = Cluster(3, "--fsync-window=0 --bcrypt-cost=4").found()
assert until(lambda: c.put(1, "key"))
root = c.turn_authentication_on()


def manage(path, body):
    answer = c.call(1, f"/v3/{path}", body, token=root, timeout=30)
    assert "header" in answer, answer
    return answer


def read():
    return c.call(3, "/v3/kv/range", {"key": b64("key"), "serializable": True}, token=user).get("kvs")


manage("auth/user/add", {"name": "user", "password": "user"})
manage("auth/user/grant", {"user": "user", "role": "root"})
user = c.sign_in("user")
assert until(read)
ids = {member["name"]: member["ID"] for member in manage("cluster/member/list", {})["members"]}
manage("cluster/member/remove", {"ID": ids["n3"]})
manage("auth/user/delete", {"name": "user"})
assert until(lambda: c.status(3).get("removed")) and not read()
for port in range(1, 17):
    added = manage("cluster/member/add", {"peerURLs": [f"http://127.0.0.1:{port}"], "isLearner": True})
    manage("cluster/member/remove", {"ID": added["member"]["ID"]})
judge(until(read, 4), f"n3 says: {c.status(3).get('detail')}")
