"""Each member has a certificate for its own host, and the cluster has removed a member before. n3 is down while n4 and n5
join. Then n1 and n2 fail, and n3 starts with the flags that it always had.

The three take writes. n3 used to be unable to tell n4 and n5 from the removed member, and refused them until its flags named them.
"""

from plumbing import Certified, judge, until

c = Certified(3, "--fsync-window=0").found()
learner = until(lambda: c.add(1, 9, learner=True))
assert learner and until(lambda: c.remove(1, learner) or c.has_members(1, 3))
assert until(lambda: c.put(3, "removed") and c.get(3, "removed"))
c.kill(3)
for n in [4, 5]:
    assert until(lambda: c.add(1, n) or len(c.status(1).get("members", [])) == n)
    c.start(n, members=range(1, n + 1))
    assert until(lambda: c.status(n).get("counts") and not c.status(n).get("change"))
assert until(lambda: c.put(5, "key"))
c.kill(1, 2)
c.start(3)
seconds = c.seconds_to_write(4)
judge(seconds > 30, f"the first write took {seconds:.0f} s: {c.states()}. {c.status(3).get('misplaced')}")
