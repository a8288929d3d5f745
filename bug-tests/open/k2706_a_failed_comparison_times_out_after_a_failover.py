"""The leader is paused. A client asks a follower to create a key if it is absent, and it is not.

What happens: the next leader finds the comparison false, and the client is told "request timed out".
What should: it is told that the comparison failed.
"""

import signal

from plumbing import Cluster, b64, judge
from plumbing.power import need

c = Cluster(3).found()
leader = c.leader()
follower = next(n for n in c.all if n != leader)
need(c.put(follower, "taken"), "a write")
c.send_signal(signal.SIGSTOP, leader)
is_absent = {"key": b64("taken"), "target": "CREATE", "result": "EQUAL", "create_revision": 0}
answer = c.call(follower, "/v3/kv/txn", {"compare": [is_absent], "success": [{"request_put": {"key": b64("taken")}}]})
need(c.put(follower, "other", timeout=3), "a new leader")
judge("timed out" in answer.get("message", ""), f"it is answered {answer}")
