"""Restoring a backup of 0.1 takes the revision from 16 digits to 13, if 0.1 had restored it before. A resumed watch
hears nothing, and gets no error.

What should happen: the revision rises, or such a watch is told that it is compacted.
"""

from plumbing import CAULK, Cluster, endpoints, judge, launch, until
from plumbing.etcd import PROGRAM
from plumbing.operating import BACKUP_OF_0_1, long_revision, restore_with
from plumbing.power import need

c, seen = Cluster(1), long_revision()
restore_with(CAULK, c, 1, BACKUP_OF_0_1)
revision = need(until(lambda: c.put(1, "key")), "a write")
watch = launch(PROGRAM.with_name("etcdctl"), endpoints(1), "watch", "key", f"--rev={seen + 1}")
has_ended = until(lambda: watch.poll() is not None, 5)
judge(revision <= seen and not has_ended, f"revisions {seen} and {revision}. A resumed watch ends: {has_ended}")
