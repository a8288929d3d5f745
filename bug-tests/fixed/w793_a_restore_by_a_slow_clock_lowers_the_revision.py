"""One backup is restored twice. The second time, the clock is a day behind.

Without the fix: the revision falls.
What should: the member waits until its clock is set.
"""

from plumbing import Cluster, judge, until
from plumbing.machine import wrong_clock
from plumbing.power import need, needing

with needing("a backup"):
    c = Cluster(1, "--segment-bytes=1MiB").found()
    backup = c.back_up()
revisions = []
for env in None, wrong_clock(-86400):
    c.cut_power(1)
    c.wipe(1)
    need(c.restore(1, backup), "a restore")
    c.start(1, env=env)
    if env:
        need(until(lambda: c.state(1) == "serving" or "clocks" in c.status(1).get("detail", "")), "a start")
        if c.state(1) != "serving":
            c.kill(1)
            c.start(1)
    revisions.append(need(until(lambda: c.put(1, "key")), "a write"))
judge(revisions[1] <= revisions[0], f"a client saw revision {revisions[0]}, and then {revisions[1]}")
