"""Restoring a backup of 0.1 takes the revision from 16 digits to 13, if 0.1 had restored it before. A resumed watch
hears nothing, and gets no error.

What should happen: the revision rises, or such a watch is told that it is compacted.
"""

from plumbing import CAULK, endpoints, initial_cluster, judge, launch, until
from plumbing.etcd import PROGRAM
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
watch = launch(PROGRAM.with_name("etcdctl"), endpoints(1), "watch", "key", f"--rev={revisions[0] + 1}")
has_ended = until(lambda: watch.poll() is not None, 5)
judge(revisions[1] <= revisions[0] and not has_ended, f"revisions {revisions}. A resumed watch ends: {has_ended}")
