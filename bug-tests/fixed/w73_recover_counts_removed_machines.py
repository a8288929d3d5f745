"""A cluster has shrunk from five to three, and all keep their flags. The two removed machines run on empty disks. n1 loses its disk,
and not its memo, while n2 and n3 are out of reach.

`caulk recover` refuses, since n1's memo names the three. It used to go on with one of them, and n2 and n3 then gave up everything.
"""

import signal
import time

from plumbing import Cluster, caulk, endpoints, judge, until

c = Cluster(5, "--fsync-window=300ms").found()
ids = {it["name"]: it["ID"] for it in c.call(1, "/v3/cluster/member/list", {})["members"]}
for n in (5, 4):
    assert until(lambda: c.call(1, "/v3/cluster/member/remove", {"ID": ids[f"n{n}"]}) and c.has_members(1, n - 1))
c.cut_power(4, 5)
c.wipe(4, 5)
assert until(lambda: c.put(1, "key", "old"))
time.sleep(1)
c.kill(1)
c.wipe(1)
c.send_signal(signal.SIGSTOP, 2, 3)
c.start(4, 5)
c.start(1)
assert until(lambda: all(c.state(n) for n in (1, 4, 5)))
time.sleep(4)
went_on, said = caulk("recover", endpoints(*c.all), "--accept-loss")
judge(went_on, f"recover: {said[-200:]}")
