"""Release 0.1 restores a backup, which takes the revision to 16 digits. The same backup is then restored by this release.

What happens: the revision falls to 13 digits.
What should: it rises.
"""

from plumbing import CAULK, initial_cluster, judge, launch, until
from plumbing.operating import old_cluster, release_0_1, snapshot
from plumbing.power import need

c = old_cluster(1)
backup, revisions = snapshot(1), []
for program in release_0_1(), CAULK:
    c.cut_power(1)
    c.wipe(1)
    restore = launch(program, "restore", backup, "--name=n1", f"--data-dir={c.dir(1)}", initial_cluster(1))
    need(restore.wait() == 0, "a restore")
    c.start(1, program=(program, "serve"))
    revisions.append(need(until(lambda: c.put(1, "key")), "a write"))
judge(revisions[1] <= revisions[0], f"a client saw revision {revisions[0]}, and then {revisions[1]}")
