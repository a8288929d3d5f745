# What the simulator found in the rules for members, directories and racks

The rules had passed 7.5 million schedules of [the model](../../crates/model/README.md). The simulator runs the real code,
with the timeouts, checkpoints and forced recovery that the model leaves out, and every bug that it found was in those.

| Bug | Script, under `crates/sim/scripts` |
|---|---|
| A trio inside one rack waited for the other two voters to fall silent or behind. As learners they did neither, and could not be admitted without a commit | `racks/a_rack_goes_on_when_the_rest_are_wiped` |
| `caulk recover` kept entries that only a learner or a removed member held, and left that node out of the new era. It had to be run again, for ever | `forced_recovery/the_last_copy_is_on_a_learner` |
| Only such a node had the checkpoint, and a node with no target offers none | `forced_recovery/the_last_checkpoint_is_on_a_learner` |
| `caulk recover` took nodes at new addresses for voters that were about to elect a leader, and refused | `forced_recovery/nodes_at_new_addresses_can_elect_nobody` |

## A loss that is no longer reported

A memo used to count as a witness even when its disk had lost the whole log and all the metadata. Such a disk has now lost
the id of its directory too, and a memo of another directory counts for nothing. So if the rest of the quorum silently
dropped a write, the cluster goes on without it, where it used to refuse (`regressions/a_ruined_disks_memo_is_no_witness`).
One segment's name is enough to keep the old outcome (`a_damaged_disks_memo_is_a_witness`).

## The gap in directory ids

An earlier directory can come back with entries of a term that every mounted disk has forgotten. They outrank what was
committed since. Random seeds have not lined this up, so we wrote it by hand. The nodes that know of those commits halt, as
they should (`directories/an_old_directory_with_forgotten_terms_ends_in_a_halt`).

But a node saves its commit up to 100 ms late. When we cut everyone's power within that time of the *first* commit after the
forgotten term, nobody knew of it, and an acknowledged write with two intact copies was cut without a word. That needs a
forgotten term, a lost mount, a power loss of all at that moment, and the old mount back. At 49a4391 it is not fixed.
