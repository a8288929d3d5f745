"""A founder is removed, and then 16 other members are. The configuration remembers only the last 16.

What happens: the founder is still in the others' --initial-cluster, so it is a peer again, and can read everything.
What should: its links are refused, as they are at first.
"""

import time

from plumbing import Cluster, judge, peer_url


def change(how, request):
    answer = c.call(1, f"/v3/cluster/member/{how}", request, timeout=30)
    assert "header" in answer, answer
    return answer


def is_let_in():
    c.wipe(4)
    c.log(4).unlink()
    c.start(4)
    time.sleep(5)
    c.kill(4)
    return " is up" in c.log(4).read_text()


c = Cluster(4, "--fsync-window=200ms").found()
change("remove", {"ID": next(it["ID"] for it in change("list", {})["members"] if it["name"] == "n4")})
c.kill(4)
time.sleep(8)
assert not is_let_in()
for n in range(50, 66):
    added = change("add", {"peerURLs": [peer_url(n)], "isLearner": True})
    change("remove", {"ID": added["member"]["ID"]})
is_back = is_let_in()
judge(is_back, f"16 removals later, n4 is {'let in' if is_back else 'refused'}")
