# What the checks on real processes found

[These checks](../checking-real-clusters.md) know only caulk's documents and its public interface. Up to 0785927 they
found seven faults, and each was fixed in the system. Tests on real processes show the first five, except the second.

1. A watch from revision 1 never got an event.
2. All five nodes reported `lost` for 100 ms, while one was repairing a checkpoint and about to serve.
3. A disk that forgot its syncs could [tear all three copies of the metadata](../metadata-copies.md). Its node then
   could not join two survivors.
4. A report of loss that had been ruled out came back at the next lack of a leader.
5. At 9e3ab5a two tests of moved disks **rewrote history**: [a wiped member believed the memory of a machine that it had
   left](../stale-memos.md).
6. At eb51940 **a forced recovery could vanish**, with all that was written after it, if those who had heard it were
   wiped. The simulator's script was `a_stale_memo_does_not_undo_a_recovery`.
7. With `--fsync-window 0`, `caulk init` founded an empty cluster over a `lost` one whose disks had been emptied twice.

The first run on five machines, at 9e3ab5a, also failed: `bench` had four watchers behind. The recorder had been
compacting the store under them, and with `--no-compaction` that has not come back. Someone else [checked that
change](changes-to-the-tests.md), like every other to a test.
