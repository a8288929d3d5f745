# What the simulator found in the rules for members, directories and racks

The rules had passed 7.5 million schedules of [the model](../../crates/model/README.md). The simulator runs the real code,
with the timeouts, checkpoints and forced recovery that the model leaves out, and every bug that it found was in those.

| Bug | Script, under `crates/sim/scripts` |
|---|---|
| A trio inside one rack waited for the other two voters to fall silent or behind. As learners they did neither, and could not be admitted without a commit | `racks/a_rack_goes_on_when_the_rest_are_wiped` |
| `caulk recover` kept entries that only a learner or a removed member held, and left that node out of the new era. It had to be run again, for ever | `forced_recovery/the_last_copy_is_on_a_learner` |
| Only such a node had the checkpoint, and a node with no target offers none | `forced_recovery/the_last_checkpoint_is_on_a_learner` |
| `caulk recover` took nodes at new addresses for voters that were about to elect a leader, and refused | `forced_recovery/nodes_at_new_addresses_can_elect_nobody` |
| A trio inside one rack that had its permits waited another 10 s whenever its leader stepped down (harsh seed 84202923 at 643cc39) | `racks/a_rack_that_has_its_permits_does_not_wait_again` |
| The log broke off where there were other voters, and the survey waited for one of those, who had moved. `caulk recover` missed none of the newest voters, and refused for ever (harsh seed 83305314 at 643cc39) | `forced_recovery/a_former_voter_is_waited_for` |
| A node keeps three unfinished checkpoints. With three that nobody could complete, it dropped the older one that a peer had whole, as soon as it took that on (seed 70605154 at 643cc39) | `forced_recovery/an_older_checkpoint_is_not_crowded_out` |
| `caulk recover` saw nobody missing while the cluster waited for the new voter of an unfinished change | `forced_recovery/a_newcomer_is_gone_in_the_middle_of_a_change` |
| Earlier directories were serving by their own logs. Nobody could be elected, and nobody surveyed, so nothing was reported | `directories/earlier_directories_that_serve_report_a_loss` |
| A node that had heard of a member's removal refused it, though its own log needed it after the others were wiped | None: our script did not reach it. Rack seed 53002282 at 07efc19 |
| The same, when it had heard of the removal from a node that was then wiped, and the old voters were on a peer's earlier directory. Everyone waited, and no loss was reported (harsh seed 84405646 at 643cc39) | `members/hearsay_does_not_hide_a_voter_that_a_survey_needs` |
| The same again: a wiped node heard of an old removal, and refused a voter that had been added since, though `--initial-cluster` listed it. It reported the loss of entries that this voter held (seed 1000094, just before ef768b2). Hearsay now takes nobody out of the address book | `members/hearsay_does_not_hide_a_member_that_came_back` |
| `caulk recover` took an earlier directory's word for what its member had acknowledged, and so gave up commits with no warning (harsh seed 84012110 at 643cc39) | `forced_recovery/recover_warns_of_what_replaced_directories_held` |
| A trio inside one rack waited its 10 s again after a split vote | None. Harsh seed 52001076 at 07efc19 |

## Raising the odds

Most of those bugs needed few voters, several changes and much damage. So at 01b1590 we raised those odds by hand: mostly one or
three founders, three to eight changes in every seed, and wipes in all. That failed in 7 of about 55,000 seeds, where harsh seeds
with changes had failed in 1 of 16,000 or fewer. Those seeds replay only with the same edit. Two were gaps in the oracle
([changes-to-the-tests.md](changes-to-the-tests.md)), of which one was met twice. The others are below, with two that plain harsh
seeds found.

| Bug | Test |
|---|---|
| A learner had the last copy of a chunk, but not the manifest. It fetched manifests only when it saw a loss, so the voter surveyed and stalled for ever (2 seeds) | `members/a_learner_fetches_a_manifest_for_the_voters` |
| The voters waited for a wiped one to search its disk before they reported a loss. It heard from a removed member that had the entry, saw no loss, and never searched | `members/a_wiped_voter_searches_its_disk_for_the_others` |
| One failed opening made a checkpoint count as damaged, and the node deleted it | `regressions/a_checkpoint_is_opened_twice_before_it_counts_as_gone` |
| A forwarded request to remove a member arrived 17 s late, under a later leadership, and was carried out (harsh seed 411003670). Like a write, it is now for one leadership only | `members/a_late_request_for_a_change_is_dropped` |
| Nothing to do with members: a truncation took just the last byte of an entry, which happened to be the byte that stands for missing ones. The entry verified. A repair further on then extended the file with zeros, and spoiled it (harsh seed 193007900) | Storage's `an_entry_that_is_intact_though_its_last_byte_is_cut_off_stays_intact` |

## Three false alarms

The first long run, at 07efc19, failed in eleven seeds in which caulk was right and the oracle was not.

| The oracle said | What had happened | Script |
|---|---|---|
| `recover` brought no service back (8 seeds, such as 50907450) | A removed machine came back at a new address that `--initial-cluster` listed, and handed over the entry that was lost. The cluster served again by itself, so `recover` refused. But once an operator was at work, the oracle counted only writes of a new era | `forced_recovery/a_removed_machine_brings_the_last_copy` |
| An entry is gone, and no fault is to blame (harsh 52010650, 52018334) | The voters' copies had rotted while a removed machine still had one. Then that machine was switched off, which the oracle did not count as a fault | `members/the_last_copy_leaves_with_a_removed_member` |
| A write took effect after its client was told that it had not (harsh 52012429) | A deposed leader had logged a put. It was sent again to the next leader, which turned it down, because its lease had ended. Then every disk that knew of that leader was wiped, and `recover` kept the one log that was left. The refusal was part of the history that was given up | None: scripts have no leases |

## A loss that is no longer reported

A memo used to count as a witness even when its disk had lost the whole log and all the metadata. Such a disk has now lost
the id of its directory too, and a memo of another directory counts for nothing. So if the rest of the quorum silently
dropped a write, the cluster goes on without it, where it used to refuse (`regressions/a_ruined_disks_memo_is_no_witness`).
One segment's name is enough to keep the old outcome (`a_damaged_disks_memo_is_a_witness`).

## A copy from when there was one voter

A lone voter asks nobody. So if a cluster grows from one, and a copy of that first disk is later put back, it starts a
cluster of its own (usual seed 50800242 at 07efc19). Putting an image back was already outside what caulk assumes, and the
simulator never did it to a lone member. It no longer does it to a member that used to be one.

A copy from *before* that time is no better (harsh seed 84506878 at 643cc39). The voters went from n1 and n4 to n1 alone, and
later to n7 alone. n4 was left running, and knew only that its removal had been announced. Then n1 got back a copy from when
both voted. The two were all the voters that either knew of, and n7 refused both, so they elected a leader of their own. The
entry that removed n4 had been committed by n1 alone, and the copy took it back. A disk that has merely moved looks the same,
so this is not fixed. It is now among the limits, and the simulator puts no copy back on a member that has been the lone voter.

It takes no lone voter either (harsh seed 205013026 at f22e012). Of three voters, one was removed and left running, one later
got back a copy from before that, and the third was wiped. The first two denied that the change had gone beyond its announcement,
and elected a leader beside the real one. So the rule behind both cases is that **half of the old voters must not be made to
forget a change.** The limits now say that, and the simulator puts back every copy except those.

## A voter that falls back

Damage can take a voter's metadata, and cut its log back to when it was the only voter. It then knows of nobody to wait for. It
reported a certain loss within a millisecond of its start, while the other voter's answer was on its way (harsh seeds 202021214
and 190024258 at f22e012). A node now gives everyone whom it asks three heartbeats before it reports a loss without them
(`members/a_founder_falls_back_and_asks_before_it_reports`). If they are out of reach it still reports, as it must.

## The gap in directory ids

An earlier directory can come back with entries of a term that every mounted disk has forgotten. They outrank what was
committed since. Random seeds have not lined this up, so we wrote it by hand. The nodes that know of those commits halt, as
they should (`directories/an_old_directory_with_forgotten_terms_ends_in_a_halt`).

But a node saves its commit up to 100 ms late. When we cut everyone's power within that time of the *first* commit after the
forgotten term, nobody knew of it, and an acknowledged write with two intact copies was cut without a word. That needs a
forgotten term, a lost mount, a power loss of all at that moment, and the old mount back. At 49a4391 it is not fixed.
