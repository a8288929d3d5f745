"""Each member has a certificate for its own host. n3 goes down just after a forced recovery, before the secret that follows it. That is the
same state as between a removal and its secret, and lasts longer. n4 and n5 join. Then n1 and n2 fail, and n3 starts with its old --initial-cluster.

What happens: n3 has no secret that a removed member lacks, so it refuses the newcomers until its flags name them.
What should: three healthy voters of five take writes.
"""

from plumbing import CAULK, Certified, endpoints, judge, launch, until

c = Certified(3, "--fsync-window=1s").found()
c.cut_power(1, 2)
c.wipe(1, 2)
c.start(1, 2)
assert until(lambda: c.state(3) == "lost")
launch(CAULK, "recover", "--accept-loss", endpoints(*c.all))
assert until(lambda: c.status(3).get("leader"))
c.kill(3)
c.kill(1, 2)
c.flags = ["--fsync-window=0"]
c.start(1, 2)
for n in [4, 5]:
    assert until(lambda: c.add(1, n))
    c.start(n, members=range(1, n + 1))
    assert until(lambda: c.status(n).get("counts") and not c.status(n).get("change"))
assert until(lambda: c.put(5, "key"))
c.kill(1, 2)
c.start(3)
assert until(lambda: c.status(3).get("misplaced") or c.put(4, "again", timeout=1), 60)
judge(not c.put(4, "again", timeout=3), f"{c.states()}. {c.status(3).get('misplaced')}")
