"""A record is appended after a backup is taken. The backup is restored with `--bump-revision`, so the record is gone.

What happens: its receipt lies below the restored log's start, and so is "trimmed". An append after it succeeds.
What should: the receipt is contradicted, as it is with no bump.
"""

from plumbing import Cluster, b64, judge, until

c = Cluster(1).found()
assert c.put(1, "key")
backup = c.back_up()
receipt = c.call(1, "/v3/log/append", {"data": b64("after the backup")})["receipt"]
c.kill(1)
c.wipe(1)
assert c.restore(1, backup, "--bump-revision=1000000000")
c.start(1)
assert until(c.is_healthy)
verdict = c.call(1, "/v3/log/check", {"receipt": receipt})
appended = c.call(1, "/v3/log/append", {"data": b64("next"), "after": receipt})
judge("receipt" in appended, f"Check gives {verdict}, and Append gives {appended}")
