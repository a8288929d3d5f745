# H18: the cluster waited for a read-only disk, and said nothing

**Status: fixed.** Found by the review of bbff0a6.

**How it showed.** All five lost power, and one came back with a read-only file system. The others waited for it, and `caulk
status` said "To do: nothing".

**Cause.** Every file was opened for writing, so the node could tell its peers nothing. And `status` took a member with a failed disk for one that
is being repaired.

**Fix.** Such a node answers surveys and fetches from what it can read, and does nothing else
([R5](../../docs/internals/protocol.md#r5-recovery)). That is safe because an answer promises nothing, and a disk may forget all that a start has
saved anyway. The exceptions are the starts whose save does matter, and there the node stays silent: the disk has moved, is a copy, has no
metadata, fails a read, or was in the middle of a repair. So does a disk that fails writes in any other way, since some of those may land,
unless it is [only full](h106-one-full-disk-keeps-four-waiting.md).

`status` then names the disk that the cluster waits for, and says what to do. It also does so when too few voters have disks that work, and
for a member that has halted beside a cluster that serves. Of a cluster that takes no writes it never says that there is nothing to do, since one look
cannot tell a slow cluster from a stuck one.

**Cost.** None.

**Test.** The scripts in `read_only/`, with planted bug `a-moved-disk-answers-unsaved`,
[`h18_the_cluster_waits_for_a_read_only_disk.py`](../../bug-tests/fixed/h18_the_cluster_waits_for_a_read_only_disk.py), and the tests in
`crates/cli/src/status/diagnosis.rs`.
