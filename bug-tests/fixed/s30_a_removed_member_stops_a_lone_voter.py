"""n1 founds a cluster, hands it to n2, and is removed. Whoever has n1's machine writes an old image over its files, starts it at
another port, and adds n2 to that as a learner. So it shows n2 a card, as an altered program could without the image.

n2 serves on. It used to take its own disk for one from before the cluster grew, and served no more until it was restarted.
"""

import shutil
import signal
import time

from plumbing import SCRATCH, Certified, judge, until

c = Certified(1, "--fsync-window=0 --allow-lone-voter-changes").found()
first = c.call(1, "/v3/cluster/member/list", {})["members"][0]["ID"]
c.kill(1, how=signal.SIGTERM)
shutil.copytree(c.dir(1), SCRATCH / "image")
c.start(1)
assert until(lambda: c.add(1, 2))
c.start(2, members=[1, 2])
assert until(lambda: c.status(2).get("counts"))
# The leader's own removal may be carried out, and not be answered.
assert until(lambda: c.remove(2, first) or c.has_members(2, 1))
c.kill(1)
assert until(lambda: c.put(2, "key"))

c.forget_memos(1)
for file in c.dir(1).iterdir():
    if not (SCRATCH / "image" / file.name).exists():
        file.unlink()
shutil.copytree(SCRATCH / "image", c.dir(1), dirs_exist_ok=True)
c.start(1, port=2381)
assert until(lambda: c.add(1, 2, learner=True))
assert until(lambda: c.peer_url(1, 2381) in c.log(2).read_text())
time.sleep(8)
judge(c.seconds_to_write(2, most=10) > 10, f"n2 is {c.state(2)}: {c.status(2).get('detail')}")
