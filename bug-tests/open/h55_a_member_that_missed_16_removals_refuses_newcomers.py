"""Each member has a certificate for its own host. n3 is down while 16 learners come and go, and n4 and n5 join. Then n1 and n2
fail, and n3 starts with the flags that it always had.

What happens: the others no longer have the secret that n3 has, so it refuses them until its flags name them.
What should: three healthy voters of five take writes.
"""

from plumbing import Certified, judge, until


def add_and_remove_a_learner():
    learner = until(lambda: c.add(1, 9, learner=True))
    assert until(lambda: c.remove(1, learner))


c = Certified(3, "--fsync-window=0").found()
add_and_remove_a_learner()
assert until(lambda: c.put(3, "removed") and c.get(3, "removed"))
c.kill(3)
for _ in range(16):
    add_and_remove_a_learner()
for n in [4, 5]:
    assert until(lambda: c.add(1, n))
    c.start(n, members=range(1, n + 1))
    assert until(lambda: c.status(n).get("counts") and not c.status(n).get("change"))
assert until(lambda: c.put(5, "key"))
c.kill(1, 2)
c.start(3)
assert until(lambda: c.status(3).get("misplaced") or c.put(4, "again", timeout=1), 60)
judge(not c.put(4, "again", timeout=3), f"{c.states()}. {c.status(3).get('misplaced')}")
