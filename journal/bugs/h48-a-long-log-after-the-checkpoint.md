# H48: a vote waits for all the log after the newest checkpoint

**Status: open.** The audit showed it. Who noticed it first was not recorded.

**How it shows.** This is what is left of [H5](h05-a-lagging-member.md). A member that has jumped, or returns from a long power cut, is needed for an
election. It votes once it has a checkpoint and the log after it, and at 20 MB/s that can take over 30 s. The audit's `lagging-member-trimmed`, a scale model of that, had no
write in 30 s, although by then all three were serving. Nothing is lost.

**Cause.** Checkpoints are put off until 600 MB have been written, or three tenths of `--retain-bytes` if that is less. In the audit that should be about 50 MB at
3 MB/s, so it explains only half of the wait there. The rest has not been traced: checkpoints may lag on so small a budget, or fetches that miss their time limit may be paid for twice.

**Leads,** none of them tried. A peer could write a checkpoint of its state in memory when it is asked for one, and its newest is far behind. Or a proven node that has
only skipped commits could vote, though not lead, with no checkpoint at all: an election compares only where logs end. That would need its own argument for promise 4.

**Test,** expected to fail:
[`h48_the_log_after_the_newest_checkpoint_is_long`](../../crates/sim/open-bugs/h48_the_log_after_the_newest_checkpoint_is_long).
