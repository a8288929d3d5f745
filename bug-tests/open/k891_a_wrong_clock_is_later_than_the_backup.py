"""One backup is restored twice. The first time, the clock is a day ahead.

What happens: the revision falls.
What should: it rises, or the member waits.
"""

from plumbing import Cluster, judge, until
from plumbing.machine import wrong_clock
from plumbing.power import need, needing

with needing("a backup"):
    c = Cluster(1, "--segment-bytes=1MiB").found()
    backup = c.back_up()
revisions = []
for env in wrong_clock(86400), None:
    c.cut_power(1)
    c.wipe(1)
    need(c.restore(1, backup), "a restore")
    c.start(1, env=env)
    revisions.append(need(until(lambda: c.put(1, "key")), "a write"))
judge(revisions[1] <= revisions[0], f"a client saw revision {revisions[0]}, and then {revisions[1]}")
