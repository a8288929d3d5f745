# What following the runbook found

The tests check the promises, but nothing checked what a person is told. So we ran the commands of the README and the
runbook as printed. We brought each state about in real processes, under a real Prometheus. No write was lost, but the
things below were wrong. A node's *bound* is its `acked_at_most`. W is the fsync window. [Seats](../seats.md) and the
*knock* by which a new machine asked for one, [eras](../eras.md), and [loans, stays and greetings](../stale-memos.md)
belong to the design of that time. Other terms are in [the glossary](../../docs/internals/glossary.md).

| Seen | Cause | The fix |
|---|---|---|
| A second machine with a member's name took the seat of the living one within 30 ms | Its call made the peers dial afresh, and a broken link erased the time at which the holder was last heard. The test of a replacement cuts the old machine off first | A seat has its own time, which no link erases. So a replacement waits two election timeouts even after a clean crash, as the protocol said |
| After a forced recovery, a wiped machine at a new address waited for ever | Its memo named the cluster, so it did not knock as a blank node does. It was of an older era, and the forced recovery was sent to its seat's old address | A message of another era can knock |
| `recover` said that a stuck cluster was recovering by itself | A blank node joined between the two looks, and only the first was tried again. A test found this on an overloaded machine | Both looks are tried again |
| 46 changes of leader in a cluster that had had a handful | A recovering node loses sight of its leader, and counted each sight | Once for each term and leader |
| `CaulkDiskKeepsFailing` counted restarts | `changes` counts a reset | Resets are subtracted |
| "To do: nothing" for a failing disk, a refused member and a replaced machine | Only absent members and full disks had advice | Each has its own |
| With two histories, `recover` called acknowledged writes "entries of an earlier leader, which a later one replaced", and `status` advised looking for an old disk | That state had never been staged outside the simulator. It takes `--fsync-window 0`, and an older image written over a majority's files in place | `recover` names those entries, and says that clients may have been told of them |
| At fb6c77e, the README's three nodes all aborted at `init` | The default run directory still held the budget's ledger from an earlier build, with fewer classes, and that passed its checksum. Every test makes its own run directory | The file is named for its layout, and a ledger that does not add up is begun afresh |
| At 3668ec2, `init` founded an empty cluster on five `lost` nodes whose disks had been emptied twice | The second time forgot the term that the memo had kept | A node with a bound on loan refuses too. With `--fsync-window 0` there are no loans, so that case stayed open for a while |

At fb6c77e we followed the rest again from a fresh clone, and it worked as printed: all six states, two histories,
missing mounts, an old disk that ends a loss, a new address, backup, restore, import and TLS. We repeated all of it, and
the README's commands, with the programs of eb51940. The alerts were not provoked again on real processes.

One thing was left as it was. A replaced machine called itself `serving`, since no one told it otherwise. `caulk status`
said that it heard no leader.
