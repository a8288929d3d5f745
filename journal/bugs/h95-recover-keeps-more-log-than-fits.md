# H95: `recover` could keep more log than the members had room for

**Status: fixed.** It came with the fix of [L44](l44-recover-drops-earlier-records.md). Found by a test of that fix.

**How it showed.** An entry was lost. Of three members, one had a full disk. Another had been down, and had room for the checkpoint, but not for the old log that it had missed.
`caulk recover --accept-loss` asked for no flag, and applied a plan that kept that log. No write was taken, and a second run with `--accept-few-copies` was mostly refused, as
if the cluster were recovering by itself. Also, a member that had no room for a checkpoint stayed `recovering` while `caulk status` found nothing to do.

**Cause.** The plan checked that there was room for the checkpoint alone. And a node said that its disk was full only if its log could not grow.

**Fix.** Before a plan with a gap is applied, each member says how much room it would have beside the kept log. Unless most voters have room for both that and the checkpoint, the command
stops, with nothing given up, and offers `--accept-few-copies`. A node that needs a checkpoint, and has failed to write one for lack of room, says that its disk is full. So `caulk status` asks for room.

To let the second run through was tried first. Writes resumed in only one of two runs, so that was not kept.

**Cost.** One more request to each member. The estimate errs towards going on, and a disk may fill afterwards, or not say how much is free. Then a second run is still refused, and writes wait
for the room that `caulk status` asks for, as in [K11](k11-no-room-for-a-repair.md). So they do if `--accept-few-copies` is given and not even the log after the gap fits:
that is not checked, and a test of this fix saw the earlier log set aside in vain.

**A script of this story that never ended** was the simulator's fault. It records no answer from a node whose new era has committed nothing, and the script waited for one without a limit. It now fails.
No node spins: a real member with no room for the checkpoint fetched 14 kB in 20 s.

**Tests.** In `crates/sim/scripts/forced_recovery`: `no_more_log_is_kept_than_a_majority_have_room_for`, `one_member_without_room_costs_no_log` and `a_member_with_no_room_for_the_checkpoint_says_so`.
