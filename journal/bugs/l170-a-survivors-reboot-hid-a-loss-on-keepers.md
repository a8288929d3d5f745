# L170: the reboot of a survivor hid the loss of a write that rested on keepers

**Status: fixed.** A check from outside found it, on real processes. It was at first filed as a part of [K1](k01-every-disk-drops-a-write.md). No release has it.

**How it showed.** A majority lost the other voters, and committed with its keepers. Within W all those machines lost power, and dropped that. Before they returned, a surviving voter
was rebooted, however much later and even cleanly. The cluster went on without the writes. Without keepers they would not have been acknowledged.

**Cause.** A survey asked only how many voters were unproven, and not whether they had failed together. Four of five, or all of three, were a blackout. That was reported only if
the majority's own disks showed that they ran on keepers, and they had dropped that too. The oracle and the model made the same mistake, and so excused the loss.

**Fix.** If no keeper vouches, a blackout too is reported when any voter:

- is still proven, and has not merely recovered first;
- has the mark of a clean stop;
- is *on keepers*. A proven voter now saves that once it has had no leader for an election timeout; or
- has lost its metadata, and so cannot say.

A majority is cleared of the last three by one member that stopped cleanly while it was on keepers, or else [H202](h202-a-clean-stop-on-keepers.md) would be back. So that member acts with no keeper until its
mark cannot return, which is W after it next takes part.

**What remains** is K1. Every keeper and every voter loses power, and every disk that had the write drops it. Each voter outside the majority must also fail before it can leave a lasting sign. That is so if it
loses power within W and about an election timeout of noticing that it has no leader. It is also so if its process is dead, frozen or still recovering from then until its machine is rebooted.
Each start begins that time afresh, and withdraws the mark of a clean stop. So a survivor that is started again, and at once loses power, shows nothing either. The withdrawal could set the flag,
which would close that for clean stops. It would cost a save in many restarts, and was not built.
The disks are then those of a simultaneous blackout in a healthy cluster, which must need no person. Without keepers, that blackout can take the writes from before the majority was left alone.
With them it can also take those from after.

**Cost.** If every keeper has restarted too, these now need `caulk recover`, which keeps all that the disks hold:

- a blackout that spares one voter, or takes more than about a second to reach them all, or that comes within W of the end of a second with no leader;
- one that finds some voters cleanly stopped and others at work, or that leaves a voter with no metadata;
- a majority that loses power, and returns with `--fsync-window 0`. Other changes of settings already did.

As before, so does a blackout in which a majority and its keepers outlast the others by 150 ms, or by one heartbeat if those are killed and their links close. Killing every process
of 48 clusters within 130 ms left three of them with that report. In a check from outside, a blackout that was spread over 0.1 s led to it in none of 8 runs, over 0.4 s in 1 of 5, and over 1 to 3 s in 7 of 8.

A member of a bare majority that is restarted cleanly holds up quick writes for W. A voter with no leader makes one more save.

**Tests.** The scripts `keepers/a_survivor_*`, `a_stop_on_keepers_that_comes_back_hides_nothing`, `a_slow_shutdown_of_everything_needs_no_person` and `trusting_disks_from_now_on_reports_no_less`.
Planted `survivor-ignored`, `stops-show-nothing`, `survivors-save-nothing`, `lost-records-show-nothing` and `keeps-after-a-stop`, and [the model's variants](../../crates/model/RULES.md#keepers).

**Since [L400](l400-a-staggered-blackout-lost-kept-writes.md)** a blackout is reported whenever no keeper vouches. The planted bugs and the model's variants that only widened the exception went with it.
