"""n4 is down while n5 is removed. Then only those two run, and n5's certificate has not been revoked.

What happens: n4 admits n5 as a peer.
What should: it counts n5 among those that it cannot reach.
"""

import signal

from plumbing import Certified, judge, until
from plumbing.power import need

c = Certified(5, "--fsync-window=0 --segment-bytes=1MiB").found()
need(until(c.all_count), "five that count")
fifth = c.call(5, "/v3/cluster/member/list", {})["header"]["member_id"]
c.kill(4, 5, how=signal.SIGTERM)
need(until(lambda: c.remove(1, fifth) or c.has_members(1, 4)), "a removal")
c.kill(1, 2, 3)
# A node that has lost its metadata names those that have not answered it.
for file in c.dir(4).glob("meta*"):
    file.unlink()
c.forget_memos(4)
c.start(4)
need(until(lambda: "n5" in c.status(4).get("waiting_for", [])), f"a wait for n5: {c.status(4)}")
c.start(5)
has_heard = until(lambda: "n5" not in c.status(4).get("waiting_for", ["n5"]), 10)
judge(bool(has_heard), f"n4 waits for {c.status(4).get('waiting_for')}")
