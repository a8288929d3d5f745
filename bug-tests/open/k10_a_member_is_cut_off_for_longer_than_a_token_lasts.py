"""n3 has no leader, and cannot tell whether the others have one. They do, here while n3 is paused. It then answers a serializable
read with a token, while they are paused in turn.

What happens: they have ended that token.
What should: a token lasts for its time to live from any use that is answered.
"""

import signal
import time

from plumbing import Cluster, b64, judge, until

TTL = 2


def read(n, **how):
    return c.call(n, "/v3/kv/range", {"key": b64("key"), **how}, token=token)


c = Cluster(3, f"--auth-token-ttl={TTL} --fsync-window=100ms --bcrypt-cost=4").found()
c.turn_authentication_on()
token = c.sign_in("root")
assert "header" in read(3)
c.kill(1, 2)
assert until(lambda: not c.status(3).get("leader"))
c.send_signal(signal.SIGSTOP, 3)
c.start(1, 2)
assert until(lambda: "user name is empty" in str(c.call(1, "/v3/kv/put", {"key": b64("key")})))
time.sleep(3 * TTL + 1)
c.kill(1, 2)
c.send_signal(signal.SIGCONT, 3)
use = read(3, serializable=True)
c.start(1, 2)
assert until(c.is_healthy)
answer = read(1)
judge("header" in use and "invalid auth token" in str(answer), f"n3 said {use}, and then the leader {answer}")
