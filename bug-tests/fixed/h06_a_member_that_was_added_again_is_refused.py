"""n1 and n2 are removed. n5 is down while they are added again, at the same addresses. Then n3 and n4 fail, and n5 starts.

The three take writes. n5 used to refuse the other two as removed, and did not look at their cards.
"""

from plumbing import Certified, judge, until

c = Certified(5, "--fsync-window=0").found()
ids = {member["name"]: member["ID"] for member in c.call(3, "/v3/cluster/member/list", {})["members"]}
for n in [1, 2]:
    assert until(lambda: c.remove(3, ids[f"n{n}"]) or c.has_members(3, 5 - n))
    c.cut_power(n)
    c.wipe(n)
assert until(lambda: c.put(5, "removed") and c.get(5, "removed"))
c.kill(5)
for n in [1, 2]:
    assert until(lambda: c.add(3, n) or len(c.status(3).get("members", [])) == 3 + n)
    c.start(n)
    assert until(lambda: c.status(n).get("counts") and not c.status(n).get("change"))
assert until(lambda: c.put(1, "key") and c.get(2, "key"))
c.kill(3, 4)
c.start(5)
seconds = c.seconds_to_write(1)
judge(seconds > 30, f"the first write took {seconds:.0f} s: {c.states()}")
