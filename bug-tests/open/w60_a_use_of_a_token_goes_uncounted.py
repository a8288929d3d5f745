"""A token is used for a serializable read on n3 while there is no leader. n3 is restarted before one is back.

What happens: only n3's memory knew of that use, so the token ends when it would have without it.
What should: it lasts for its time to live from its last use.
"""

import time

from plumbing import Cluster, b64, judge, until

TTL = 12


def read(**how):
    return c.call(3, "/v3/kv/range", {"key": b64("key"), **how}, token=token)


c = Cluster(3, f"--auth-token-ttl={TTL} --fsync-window=100ms").found()
token = c.turn_authentication_on()
time.sleep(TTL - 2)
c.kill(1, 2)
assert "header" in read(serializable=True)
used = time.monotonic()
c.kill(3)
c.start(1, 2, 3)
assert until(c.is_healthy)
time.sleep(max(0, used + TTL - 2 - time.monotonic()))
answer, unused = read(), time.monotonic() - used
judge("invalid auth token" in str(answer) and unused < TTL, f"{unused:.0f} s of {TTL} s after its last use: {answer}")
