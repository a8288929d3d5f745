"""As in `w73_recover_counts_removed_machines`, but n1 gets an old copy of its directory, which names all five.

`caulk recover` refuses, since n1's memo names the three. It used to go by the copy.
"""

import shutil
import signal
import time

from plumbing import SCRATCH, Cluster, caulk, endpoints, judge, until

c = Cluster(5, "--fsync-window=300ms").found()
assert until(lambda: c.put(1, "key", "older"))
c.kill(1)
shutil.copytree(c.dir(1), SCRATCH / "old")
c.start(1)
assert until(c.is_healthy)
ids = {it["name"]: it["ID"] for it in c.call(1, "/v3/cluster/member/list", {})["members"]}
for n in (5, 4):
    assert until(lambda: c.call(1, "/v3/cluster/member/remove", {"ID": ids[f"n{n}"]}) and c.has_members(1, n - 1))
c.cut_power(4, 5)
c.wipe(4, 5)
assert until(lambda: c.put(1, "key", "old"))
time.sleep(1)
c.kill(1)
c.wipe(1)
shutil.copytree(SCRATCH / "old", c.dir(1))
c.send_signal(signal.SIGSTOP, 2, 3)
c.start(4, 5)
c.start(1)
assert until(lambda: all(c.state(n) for n in (1, 4, 5)))
time.sleep(4)
went_on, said = caulk("recover", endpoints(*c.all), "--accept-loss")
judge(went_on, f"recover: {said[-200:]}")
