# K3: a loss is reported that may be none

**Status: open.** Found by the review of bbff0a6.

**How it shows.** Three disks are wiped. The other two nodes have every write, and yet the cluster is `lost` until a person runs
`caulk recover`. It is the same if the three return on copies of their files, even copies that are a second old (the audit's `rack-returns-on-copies`).

The same goes for three that ran alone, if one has recorded an entry of which no copy is left, and two are too damaged there to show that it had not aged
([H15](h15-needless-waits-from-permits.md)). If one disk is replaced, it is enough that each of the others has torn the last save of its metadata, or dropped an entry that it names.

And it goes for a node that has cut an entry which was never committed, if the only copy of its metadata that is left still says that the entry was written
([H22](h22-a-cut-outlives-its-metadata.md)). Its disk looks as if it had lost that entry.

So can a blackout in which only the leader's disk tears, if it tears entries that its metadata names and that nobody else has
([seen](../findings/tests-that-failed-by-chance.md) in the audit's storms, on a busy machine).

A disk that forgets its own move counts among such a majority too, as in harsh seed 9100703098 at 5d6fa5e9. Of four voters, n2 is wiped and n3 loses its metadata. n1's disk moves to another machine,
tells n4 of that, drops the move in a power cut 30 ms later, and goes back to the machine that has its memo. n1 then hears of a move that it does not know, and must assume that an image has acknowledged anything in its name.
No write is lost, and release 0.3 does the same. The oracle does not count such a node, and so fails the seed. This case might be prevented if a node told nobody of its move until that had aged on its own disk.
The script's cluster does go on if nobody hears of the move. But each move would take up to W longer, and that was not tried.

**For an operator.** A loss is reported that [may be none](../../docs/operating/limits.md#when-caulk-reports-a-loss-that-may-be-none), as when three disks are wiped, or a blackout tears entries that only the leader had. A rack's outage is enough if it wipes one disk and takes all the metadata of two.
What helps: `caulk recover`.

**Cause.** The three may have run alone, and acknowledged writes that the two never saw.

**Why no fix can exist.** [The disks would look the same](../excuses.md) if they had. To go on would break promise 2 in that
case.

**Tests,** expected to fail:

- [`k03_a_rack_loses_its_terms_beside_two_survivors`](../../crates/sim/open-bugs/k03_a_rack_loses_its_terms_beside_two_survivors). A leap of the term might do in place of this refusal. That was not tried
- [`k03_three_wiped_disks_report_a_loss_that_is_none`](../../crates/sim/open-bugs/k03_three_wiped_disks_report_a_loss_that_is_none)
- [`k03_only_an_old_copy_of_the_metadata_is_left`](../../crates/sim/open-bugs/k03_only_an_old_copy_of_the_metadata_is_left)
- [`k03_a_disk_forgets_its_own_move`](../../crates/sim/open-bugs/k03_a_disk_forgets_its_own_move)
