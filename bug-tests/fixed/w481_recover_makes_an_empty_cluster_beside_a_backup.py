"""All three directories are emptied for a restore, which is then run on n1 alone.

What happened: `recover` called n1's disk failing, and made an empty cluster of the other two.
What should: it refuses, and both it and `status` advise restoring the rest. That brings the key back.
"""

from plumbing import Cluster, caulk, endpoints, judge, until

c = Cluster(3, "--fsync-window=200ms").found()
assert until(lambda: c.put(1, "key"))
backup = c.back_up()
c.kill(*c.all)
c.wipe(*c.all)
assert c.restore(1, backup)
c.start(*c.all)
everyone = endpoints(*c.all)
assert until(lambda: all(c.state(n) for n in c.all))


def verdict():
    has_plan, said = caulk("recover", everyone)
    return "planned" if has_plan else "restore it on every other member" in said and "refused"


outcome = until(verdict)
assert outcome
if outcome == "planned":
    judge(True, "it offers a cluster without the backup")
if not until(lambda: "Restore and start every member" in caulk("status", everyone)[1]):
    judge(True, "status does not advise finishing the restore")
c.kill(2, 3)
c.wipe(2, 3)
assert c.restore(2, backup) and c.restore(3, backup)
c.start(2, 3)
judge(until(lambda: c.get(3, "key"), 60) != ["v"], "the advice did not bring the key back")
