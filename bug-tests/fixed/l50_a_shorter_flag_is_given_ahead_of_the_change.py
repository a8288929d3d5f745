"""Five are to shrink to n1, n4 and n5. n1 is given that flag ahead, and is frozen during the change. n2 misses its own removal, n3 is wiped, and
both start with the old flag while n4 and n5 are out of reach.

What happened: `caulk recover` passed over n1's flag, since that named nobody unknown, and took three old members for a majority.
What should: it refuses.
"""

import signal

from plumbing import Cluster, caulk, endpoints, initial_cluster, judge, until

c = Cluster(5, "--fsync-window=200ms").found()
ids = {member["name"]: member["ID"] for member in until(lambda: c.call(4, "/v3/cluster/member/list", {}).get("members"))}
c.kill(1)
c.start(1, flags=[initial_cluster(1, 4, 5)])
assert until(lambda: c.put(1, "key")) and until(lambda: c.status(1).get("counts"))
c.send_signal(signal.SIGSTOP, 1)
# So that no news of the change waits in n1's sockets.
c.kill(2, 3, 4, 5)
c.start(3, 4, 5)
assert until(lambda: c.put(4, "key"))
for name in ("n2", "n3"):
    assert until(lambda: c.call(4, "/v3/cluster/member/remove", {"ID": ids[name]}).get("header") or name not in str(c.status(4).get("members", name)), 60)
c.cut_power(3, 4, 5)
c.wipe(3)
c.send_signal(signal.SIGCONT, 1)
c.start(2, 3)
assert until(lambda: c.state(3) == "waiting")
went_on, printed = caulk("recover", endpoints(*c.all))
assert went_on or "2 members must answer" in printed
judge(went_on, "removed members would be recovered")
