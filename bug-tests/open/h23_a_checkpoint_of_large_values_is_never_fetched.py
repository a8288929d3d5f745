"""A member holds 17 values of 42 MiB, and its log has been trimmed. A learner is added.

What happens: it asks for 16 chunks or more, and gets them in one message, which is longer than a link accepts. It closes
the connection and asks again, for ever.
What should: it catches up.
"""

import time

from plumbing import Cluster, initial_cluster, judge, peer_url, until

c = Cluster(1, "--max-request-bytes=64MiB --retain-bytes=20MB --election-timeout=3000 --request-timeout=30s").found()
for number in range(17):
    assert until(lambda: c.put(1, f"large{number}", bytes([number]) * (42 << 20), timeout=60), 60)
written = c.status(1)["last_index"]
assert until(lambda: c.put(1, "padding", bytes(1 << 20)) and c.status(1)["first_index"] > written, 100)
assert "header" in c.call(1, "/v3/cluster/member/add", {"peerURLs": [peer_url(2)], "isLearner": True})
c.start(2, flags=["--initial-cluster-state=existing", initial_cluster(1, 2)])


def refusals():
    return c.log(2).read_text().count("peer protocol")


def has_caught_up():
    return c.status(2).get("applied_index", 0) > written


assert until(lambda: refusals() or has_caught_up(), 60)
time.sleep(10)
judge(not has_caught_up(), f"n2 is {c.state(2)}, and has closed its link for too long a message: {refusals() > 0}")
