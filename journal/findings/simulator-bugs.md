# What the simulator found

These are the bugs that [the simulator](../simulator.md) found up to 0785927, roughly in order. A word in brackets marks
one that was found another way, or that was in the simulator's own checker, the *oracle*. A node's *bound* is its
`acked_at_most`. W is the fsync window. [Seats](../seats.md) and the *knock* by which a new machine asked for one,
[eras](../eras.md), and [loans, stays and greetings](../stale-memos.md) belong to the design of that time. Other terms
are in [the glossary](../../docs/internals/glossary.md).

Each script was seen to fail with its fix taken out again. The exception is `read_errors_that_pass`, which tells the
story but passes without the fix. Some older scripts strike in a window of some 100 ms, so a change of timing can leave
them passing and guarding nothing. The newer ones wait for an event (`until`), or hold a job back. The names are those
of 0785927: scripts of deleted features went with them.

| Bug | Its script |
|---|---|
| A node that crashed between an entry's write and its memo cut that entry, though it was the last copy (promise 1) | `entry_written_just_before_a_crash` |
| Boot's quick search gave up in a long gap, and missed the last copy beyond it: a needless `lost`, or a rewritten history | `last_copy_past_a_long_gap` |
| A read error that had passed left a checkpoint or an entry damaged for ever | `read_errors_that_pass`, `last_copy_in_a_block_that_cannot_be_read` |
| A transfer never ended: an offered checkpoint was not pinned, and each jump renewed the hope for dead ones | `transfer_overtaken_by_trimming` |
| A node campaigned while it still repeated a peer's `lost` | `loss_that_is_ruled_out` |
| Boot acted on a trim entry that was not committed | `a_trim_that_was_never_committed` |
| The scrubber's pass over the fill chased the end of the log, and never ended | `the_scrubber_does_not_chase_the_fill` |
| A late job made anew a checkpoint that had been given up, and nobody removed it. Removing it afterwards was not enough | `a_late_job_brings_back_no_checkpoint` |
| A late append made a node record a permit that it had dropped, and so wait after a rack outage | `late_append_for_an_abandoned_trio` |
| A corrupt entry beyond a dropped one did not count, and history was rewritten | `a_corrupt_entry_beyond_a_dropped_one` |
| An old copy of the metadata bounded a garbled entry's term, and history was rewritten | `old_metadata_bounds_no_term` |
| A bound stayed above entries that a recovery had given up | `an_ack_bound_falls_to_the_target` |
| A crash in mid-recovery raised the bound, and so did a power loss | `an_ack_bound_outlives_a_crash_in_mid_recovery`, `a_refill_leaves_fill_in_its_gaps` |
| A manifest that rotted during a repair stopped it for ever | `a_manifest_is_damaged_during_its_repair` |
| One late message took a member's seat | `a_lone_knock_takes_no_seat` |
| Transfers and the scrubber's pass did not end where jobs were late | `a_follower_catches_up_though_jobs_are_late`, `a_repair_crosses_many_short_leaderships`, `the_scrubber_ends_its_pass_under_load`, `the_scrubber_ends_its_pass_over_a_long_log` |
| A `lost` came just before two witnesses would have settled it | `no_loss_while_two_witnesses_could_settle_it` |
| A failed sync of entries that are set aside did not cost the memo | `a_failed_sync_of_what_is_set_aside` |
| Rewriting a block cost its other entries, in several ways | `a_cut_spares_a_block_that_it_cannot_read`, `an_append_spares_a_block_that_it_cannot_read`, `an_old_journal_undoes_no_repair`, `what_an_append_replaced_shows_through_its_padding`, `a_discarded_entrys_padding_hides_no_entry` |
| An election never ended over slow links (found by the rack drill) | `an_election_ends_over_slow_links` |
| A fetch overtook a forced recovery, and the silence counted as a refusal | `a_fetch_overtakes_the_recovery` |
| A forced recovery kept a dead branch | `no_dead_branch_takes_the_place_of_a_loss` |
| A candidate that had missed a move counted the old machine, and history was rewritten | `a_member_that_missed_a_move_counts_no_old_machine` |
| Each heartbeat paused a follower again, for ever | `a_heartbeat_does_not_pause_a_follower` |
| A node that completed its target in mid-survey went on waiting | `a_target_is_completed_in_mid_survey` |
| A newcomer could not knock at a leader that had itself moved | `a_newcomer_reaches_a_leader_that_has_moved` |
| An old term passed for a bound again, once its one copy had been written out | `an_unbounded_term_outlasts_a_power_loss` |
| The survivors never heard that a permit was dropped | `row2_for_a_node_that_forgot_dropping_its_permit`, `a_drop_reaches_the_survivors_by_the_leader` |
| A repair waited ever longer for peers that had lost power | `a_repair_waits_for_no_silent_peer` |
| A leader transferred leadership because its state lagged for a moment | `a_leader_whose_state_lags_a_moment_stays` |
| A failed read raised a bound, which was saved | `a_failed_read_raises_no_ack_bound_for_good` |
| A disk with no metadata was searched only up to a long gap, and the bound that this gave was saved | `no_metadata_and_a_long_gap` |
| A node that had jumped waited for a checkpoint that only a peer with no target had | `a_checkpoint_from_a_peer_with_no_target` |
| A loss was reported below a trim that only a wiped node had acted on | `a_trim_that_only_a_wiped_node_knew_of` |
| A failed sync garbled a lone member's tail, and took with it the memo that bounded it | `a_failed_sync_leaves_the_ack_bound` |
| A lone member took a stale memo for the end of its log, and history was rewritten | `a_lone_member_takes_no_stale_memo` |
| A checkpoint that could not be renamed stayed on the disk | `a_checkpoint_that_cannot_be_renamed` |
| A transfer began again for ever | `a_transfer_outlasts_its_pin` |
| A peer that had once been late was not asked again, for up to 80 s | `a_peer_that_was_silent_is_asked_again` |
| A lone member remembered what lay past a tear as a bound, and saved it after its disk had failed five times running (seed 30086092) | A unit test: `what_lies_past_a_tear_…` |
| A disk failed between the end of a recovery and the first memo, and the node forgot the bound that it knew (harsh seed 40126505) | A unit test: `a_head_that_was_left_bounds_…` |
| A disk that had lost its segments and its metadata passed for a wiped one, so its memo was no witness, and history was rewritten (harsh seeds 41132607 and 41156942) | `a_ruined_disks_memo_is_a_witness` |
| A forced recovery kept a dead branch of a higher term, when only a header was left of the entry that committed the other (harsh seed 41162623) | A unit test: `the_header_of_a_ruined_entry_…` |
| With fifteen damaged checkpoints, a repair forgot a peer's first refusal before its last, and never got to the log (harsh seed 42030854) | None: the build asserts that all fetch requests fit |
| A forced recovery could not tell which of two branches had been committed, and did not say so (harsh seed 42056223) | The same unit test as the last forced recovery's |
| (The oracle) It looked for a hidden end only on a disk that had been injured, though a tear or a failed sync can hide one (seed 31052355, harsh seed 42039460) | None |
| A forced recovery kept a dead branch, where the fork had been trimmed | `no_branch_that_may_be_dead` |
| (Writing that script) A node that served far behind counted as a way to rebuild the state, so no loss was ever reported | `an_old_state_stands_for_no_checkpoint` |
| A memo that a disk had left behind raised its bound, though it had recovered since | `a_disk_that_recovered_elsewhere_outdates_its_memo` |
| A copy of the metadata was too long, which a block that could not be read hid | `metadata_that_ends_in_a_bad_block` |
| A leader sent its very first entries from memory, for ever, to a follower that had trimmed them | `a_follower_that_shares_nothing_jumps` |
| A loss was reported while a node with a target was about to complete it | `no_loss_while_a_target_can_be_completed` |
| A member that had never written was taken for a wiped one, and a trim that was not committed counted | a unit test of the recovery table: scripts begin with an entry on every node |
| The bound that a node left for its next start stopped short of intact entries past a gap. When those were ruined, history was rewritten | `an_ack_bound_in_the_memo_covers_entries_past_a_gap` |
| A trim ended a repair, and the metadata said so only 100 ms later | `a_trim_ends_a_repair` |
| A forced recovery kept a dead branch that ended at the very offset where the named history began | a unit test of consensus, in `tests/ruling.rs` |
| With W = 0, a block of a late spare segment was misplaced onto the same offset of its segment, and unwrote a commit | a unit test of storage: it is two files that must not exist together |
| (Reading) A deposed leader's entries counted as a repair's progress, so a loss was never reported | `a_deposed_leaders_entries_are_no_progress` |
| (The oracle) It saw a tear without metadata only if the tear came first | `a_tear_after_the_metadata_went` |
| (The oracle) It missed what a boot had completed | `lengthening_completes_an_entry`, `a_replayed_repair_covers_the_last_fill` |
| (Fuzzing) An empty body for a streaming call of the JSON gateway caused a panic | the fuzz target's own test |
