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

**Cause.** The three may have run alone, and acknowledged writes that the two never saw.

**Why no fix can exist.** [The disks would look the same](../excuses.md) if they had. To go on would break promise 2 in that
case.

**Tests,** expected to fail:

- [`k03_a_rack_loses_its_terms_beside_two_survivors`](../../crates/sim/open-bugs/k03_a_rack_loses_its_terms_beside_two_survivors). A leap of the term might do in place of this refusal. That was not tried
- [`k03_three_wiped_disks_report_a_loss_that_is_none`](../../crates/sim/open-bugs/k03_three_wiped_disks_report_a_loss_that_is_none)
- [`k03_only_an_old_copy_of_the_metadata_is_left`](../../crates/sim/open-bugs/k03_only_an_old_copy_of_the_metadata_is_left)
