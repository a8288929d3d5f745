# The simulator and its oracle

**Problem.** Faults are not capped at what is survivable, so many runs rightly end in a refusal, and a few rightly go on
without an acknowledged write. Something has to tell those from bugs, without being a second copy of the protocol.

**Where the truth comes from.** None of the rejected options was built.
- *Ask the nodes what they hold.* A node that is wrong about its disk is the bug that we look for.
- *Judge only what clients see.* That cannot tell a needless `lost` from a due one.
- *Read the disks.* Chosen. The oracle notes each entry as it is first written, and after each fault compares bytes.
  Its price is that it knows a little of the format (`oracle/format.rs`).

The clients are judged from the committed log: each write carries its request's number, so a naive store can replay the
requests in log order. No search for a linearization is needed.

**Undo, not a write-back cache.** For real processes a power loss is SIGKILL from outside, so the faulty disk cannot keep
unsynced writes in the process. It writes through and journals the old bytes. The simulator uses the same layer, and so a
power loss is one function for both.

**Speed.** Figures are from a busy 32-core machine. The first version took 400 steps for each crash, a good part of them clients
asking a cluster that had no leader, or waiting out an episode in which nothing could happen. We cut both, which made
the test lighter, and have put both back. That costs 28% more steps and 11% more time: 5.6 seeds a second on one core, not 6.1.
The profile is flat (copying 10%, the allocator about 20% before mimalloc), so we stopped.
A fault that takes the last copy of something is undone in 85% of seeds, or few runs would reach their later episodes.

## What it found

| Bug | Script, under `crates/sim/scripts` |
|---|---|
| A node that crashed between an entry's write and its memo cut that entry, though it was the last copy (promise 1) | `entry_written_just_before_a_crash` |
| Boot's quick search gave up in a long gap, and missed the last copy beyond it: a needless `lost`, or a rewritten history | `last_copy_past_a_long_gap` |
| A read error that had passed left a checkpoint or an entry damaged for ever | `read_errors_that_pass`, `last_copy_in_a_block_that_cannot_be_read` |
| A transfer never ended: an offered checkpoint was not pinned, and each jump renewed the hope for dead ones | `transfer_overtaken_by_trimming` |
| A node stood for election while it still repeated a peer's `lost` | `loss_that_is_ruled_out` |
| Boot acted on a trim entry that was not committed | `a_trim_that_was_never_committed` |
| The scrubber's pass over the fill chased the end of the log, and never ended | `the_scrubber_does_not_chase_the_fill` |
| A late job made anew a checkpoint that had been given up, and nobody removed it. Removing it afterwards was not enough | `a_late_job_brings_back_no_checkpoint` |
| A late append made a node record a permit that it had dropped, and so wait after a rack outage | `late_append_for_an_abandoned_trio` |
| A corrupt entry beyond a dropped one did not count, and history was rewritten | `a_corrupt_entry_beyond_a_dropped_one` |
| An old copy of the metadata bounded a garbled entry's term, and history was rewritten | `old_metadata_bounds_no_term` |
| A head stayed above entries that a recovery had given up | `a_head_falls_to_the_target` |
| A crash in mid-recovery raised the head, and so did a power loss | `a_head_outlives_a_crash_in_mid_recovery`, `a_refill_leaves_fill_in_its_gaps` |
| A manifest that rotted during a repair stopped it for ever | `a_manifest_is_damaged_during_its_repair` |
| One late message took a member's seat | `a_lone_knock_takes_no_seat` |
| Transfers and the scrubber's pass did not end where jobs were late | `a_follower_catches_up_though_jobs_are_late`, `a_repair_crosses_many_short_reigns`, `the_scrubber_ends_its_pass_under_load`, `the_scrubber_ends_its_pass_over_a_long_log` |
| A `lost` came just before two witnesses would have settled it | `no_loss_while_two_witnesses_could_settle_it` |
| A failed sync of entries that are set aside did not cost the memo | `a_failed_sync_of_what_is_set_aside` |
| Rewriting a block cost its other entries, in several ways | `a_cut_spares_a_block_that_it_cannot_read`, `an_append_spares_a_block_that_it_cannot_read`, `an_old_journal_undoes_no_repair`, `what_an_append_replaced_shows_through_its_padding`, `a_strays_padding_hides_no_entry` |
| An election never ended over slow links (found by the rack drill) | `an_election_ends_over_slow_links` |
| A fetch overtook a ruling, and the silence counted as a refusal | `a_fetch_overtakes_the_ruling` |
| A ruling kept a dead branch | `no_dead_branch_takes_the_place_of_a_loss` |
| A candidate that had missed a move counted the old machine, and history was rewritten | `a_member_that_missed_a_move_counts_no_old_machine` |
| Each heartbeat paused a follower again, for ever | `a_heartbeat_does_not_pause_a_follower` |
| A node that completed its target in mid-survey went on waiting | `a_target_is_completed_in_mid_survey` |
| A newcomer could not knock at a leader that had itself moved | `a_newcomer_reaches_a_leader_that_has_moved` |
| An old term passed for a bound again, once its one copy had been written out | `an_unbounded_term_outlasts_a_power_loss` |
| The survivors never heard that a permit was dropped | `row2_for_a_node_that_forgot_dropping_its_permit`, `a_drop_reaches_the_survivors_by_the_leader` |
| A repair waited ever longer for peers that had lost power | `a_repair_waits_for_no_silent_peer` |
| A leader handed over because its state lagged for a moment | `a_leader_whose_state_lags_a_moment_stays` |
| A failed read raised a head, which was saved | `a_failed_read_raises_no_head_for_good` |
| A disk with no metadata was searched only up to a long gap, and the head that this gave was saved | `no_metadata_and_a_long_gap` |
| A node that had jumped waited for a checkpoint that only a peer with no target had | `a_checkpoint_from_a_peer_with_no_target` |
| A loss was reported below a trim that only a wiped node had acted on | `a_trim_that_only_a_wiped_node_knew_of` |
| A failed sync garbled a lone member's tail, and took with it the memo that bounded it | `a_failed_sync_leaves_the_head` |
| A lone member took a stale memo for the end of its log, and history was rewritten | `a_lone_member_takes_no_stale_memo` |
| A checkpoint that could not be renamed stayed on the disk | `a_checkpoint_that_cannot_be_renamed` |
| A transfer began again for ever | `a_transfer_outlasts_its_pin` |
| A peer that had once been late was not asked again, for up to 80 s | `a_peer_that_was_silent_is_asked_again` |
| A lone member remembered what lay past a tear as a head, and saved it after its disk had failed five times running (seed 30086092) | A unit test: `what_lies_past_a_tear_…` |
| A disk failed between the end of a recovery and the first memo, and the node forgot the head that it knew (harsh seed 40126505) | A unit test: `a_head_that_was_left_bounds_…` |
| A disk that had lost its segments and its metadata passed for a wiped one, so its memo was no witness, and history was rewritten (harsh seeds 41132607 and 41156942) | `a_ruined_disks_memo_is_a_witness` |
| A ruling kept a dead branch of a higher term, when only a header was left of the entry that committed the other (harsh seed 41162623) | A unit test: `the_header_of_a_ruined_entry_…` |
| With fifteen damaged checkpoints, a repair forgot a peer's first refusal before its last, and never got to the log (harsh seed 42030854) | None: the build asserts that all wants fit |
| A ruling could not tell which of two branches had been committed, and did not say so (harsh seed 42056223) | The same unit test as the last ruling's |
| (The oracle) It looked for a hidden end only on a disk that had been injured, though a tear or a failed sync can hide one (seed 31052355, harsh seed 42039460) | None |
| A ruling kept a dead branch, where the fork had been trimmed | `no_branch_that_may_be_dead` |
| (Writing that script) A node that served far behind counted as a way to rebuild the state, so no loss was ever reported | `an_old_state_stands_for_no_checkpoint` |
| A memo that a disk had left behind raised its head, though it had recovered since | `a_disk_that_recovered_elsewhere_outdates_its_memo` |
| A copy of the metadata was too long, which a block that could not be read hid | `metadata_that_ends_in_a_bad_block` |
| A leader sent its very first entries from memory, for ever, to a follower that had trimmed them | `a_follower_that_shares_nothing_jumps` |
| A loss was reported while a node with a target was about to complete it | `no_loss_while_a_target_can_be_completed` |
| A member that had never written was taken for a wiped one, and a trim that was not committed counted | a unit test of R5's table: scripts begin with an entry on every node |
| The head that a node left for its next start stopped short of intact entries past a gap. When those were ruined, history was rewritten | `a_head_that_is_left_covers_entries_past_a_gap` |
| A trim ended a repair, and the metadata said so only 100 ms later | `a_trim_ends_a_repair` |
| A ruling kept a dead branch that ended at the very offset where the named history began | a unit test of consensus, in `tests/ruling.rs` |
| With W = 0, a block of a late spare was misplaced onto the same offset of its segment, and unwrote a commit | a unit test of storage: it is two files that must not exist together |
| (Reading) A deposed leader's entries counted as a repair's progress, so a loss was never reported | `a_deposed_leaders_entries_are_no_progress` |
| (The oracle) It saw a tear without metadata only if the tear came first | `a_tear_after_the_metadata_went` |
| (The oracle) It missed what a boot had completed | `lengthening_completes_an_entry`, `a_replayed_repair_covers_the_last_fill` |
| (Fuzzing) An empty body for a streaming call of the JSON gateway caused a panic | the fuzz target's own test |

Each row has a script that was seen to fail with its fix taken out again. `read_errors_that_pass` is not that one: it tells the story, and
passes without the second look. Some older scripts strike in a window of some 100 ms, so a change of timing can leave them passing and guarding
nothing. The newer ones wait for a notice (`until`), or hold a job back.

## Slow jobs

The fair phase had been given fast links and jobs, because seeds failed without. Putting each back, in the same 3,000 seeds: slow links
failed none, late jobs 15, and the scrubber's own lateness 273. We had blamed the sizes, but the system was at fault:

- A follower was sent one slice for each read, and a repair fetched one from each peer. Where a job starts late, that is less than
  the clients write. Reading ahead needs the next entry's identity, and larger slices for all would cost memory and fairness where
  nothing is wrong. So only a transfer that crawls doubles its stride, up to 16 slices (`stride.rs`). Our first rule for followers,
  to double while one loses ground, left one that gained too slowly, and one behind a long link. And a fetch stopped at the end of a
  reign, so a log of 56 reigns took a round trip for each. A long stride now crosses them.
  A narrow link crawls too, though, and there strides of 16 MB slowed a wiped node's 2 GB from 132 s to over 180, which failed that trial. We take it
  that they outlasted their time limit and were fetched twice, but did not count the bytes. With at most 2 MB it took 118 s.
- The scrubber's first pass read one slice for each job. It now reads 32, and draws on the budget for each.
- That alone left 367 failures in 6,000 seeds: the pass went on to each newer checkpoint, for ever. It now goes from the newest back.

## Racing the trim

The slowest recovery of a long run took 29 s of the 30 allowed, and one seed took longer. Six of the eight slowest were transfers that
trimming kept overtaking. To see enough of those we forced every seed into that corner: jobs up to 250 ms late, a pin of 8 kB in most,
little log kept, and no help in the fair phase.

| Change, each on top of the last | Seeds | Over 10 s | Over 20 s | Over 30 s |
|---|---:|---:|---:|---:|
| None | 1,500 | 67 | 15 | 5 |
| A pin keeps its checkpoint even when it must let go of the log | 1,500 | 47 | 1 | 0 |
| A pin from before a source's first entry keeps all that it has, not nothing | 3,000 | 78 | 2 | 0 |
| An overtaken repair takes its longest stride at once | 3,000 | 30 | 0 | 0 |
| A refusal is forgotten when a survey belies it, or the peers have trimmed | 6,000 | 53 | 3 | 1 |
| An overtaken repair fetches the log first, and takes the checkpoint that comes with the news | 9,000 | 89 | 0 | 0 |

Putting off the jump while another peer might still have the log gained nothing (84 of 3,000 over 10 s), and was dropped. We first dropped the
log's precedence too, since it moved no average; the one seed in 6,000 showed the checkpoint taking both peers every time.
In the slowest that we then read, the time went on jobs that the simulator makes ten times as late.

What is left is size. The slowest seeds since are steady refills of a log that is never trimmed, in slices of 1 or 2 kB. One other
was the scrubber's first pass over 2 MB in 65 late jobs; that pass now takes 16, however long the log.

## Wrong guesses

- *We made the fair phase fast, and hid a bug.* With slices of 1 kB, late jobs and slow links moved less than the clients
  wrote, so we ended both along with the other faults. The rack drill then found an election that never ends over slow links.
  There is now a stage for that: it failed 57 times in 372 before the fix, and never in the same seeds after it.
- *A hidden tail can be told from where the damage fell.* A lying disk also hides it, by taking back a segment's creation, or
  by bringing back the metadata of an earlier recovery. The oracle now looks at the bytes between the mark and the fill.
- *An honest tear is always visible.* One that leaves less than a word of the fill is just like a flipped bit.
- *An entry is owed until its trim is committed.* It is owed until some node has heard of that.
- *A write is lost without trace only if its whole quorum drops it.* It is enough that some drop it, and the rest lose it
  together with their marks. That is counted apart.
- *Random faults reach everything in time.* The planted `no-heads` took 67,000 crashes, until one seed in 16
  was made to attack every copy of the newest commit; then 3,400. A missing mend journal went unseen in 120,000,
  until repairs were torn on purpose; then 20,000.
- *One replacement is like any other.* A member that misses a move and catches up by repair alone turned up once in some 500,000 seeds.
  A second replacement, which arranges just that, now follows the first. With the bug planted, 7 of the first 1,500 seeds rewrote history.
  Two more failed without it: no seed had ever moved two members.
- *Every broken rule is a bug that can be seen.* A memo that outlives a failed sync went unseen in 120,000 crashes: our disk loses such
  writes at once, so the node finds them as holes. Permits that are dropped early went unseen in 445,000. We did not try sharper
  schedules: the oracle now checks those two rules themselves, and catches them in 185 and 2,619. It follows a node only while
  its process lives, so a permit that is lost across a restart is still seen only by its consequences.
- *A planted bug is caught when some seed fails.* At first several were "caught" by bugs that were not planted. Checking only the
  failing seed without the bug was not enough either, since the bug changes the run. All seeds up to it must now pass.
- *More of the same seeds is the quickest way to the next bug.* Ten million crashes gave two. With the chances of damage raised, and
  short runs, 7 million gave six, of which three were mistakes in our own fix for a forgotten trim, an hour old.
  That is now `--climate harsh`. Its first 10 million crashes failed eight seeds, where 20 million usual ones beside them failed two.
