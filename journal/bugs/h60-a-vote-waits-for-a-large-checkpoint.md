# H60: a vote waits for a whole checkpoint, however large

**Status: open.** Found by a review of the fix of H48.

**How it shows.** This is what is left of [H48](h48-a-long-log-after-the-checkpoint.md). A member that was long away is needed for an election, and the state is
large. It votes only once it has fetched a checkpoint. Nothing is lost.

**Cause.** A peer writes the checkpoint and reads it back, and the member fetches it, stores it and reads it back. Each of those five draws on a machine's
budget. So the wait passes 30 s at a state of roughly four seconds of that budget: 80 MB where a node gets 20 MB/s, and over 3 GB with the
whole of the default. These figures are reckoned from the audit's run, and were not measured.

It also waits for the log, as in H48, while no peer has its state in memory. If they have all just restarted, they must first replay their own logs from the same
budget, as the new leader had to until [H83](h83-a-leader-waited-for-the-budget.md). That is the likely reason why one run of the audit's `storm-laggards`, at 4 MB/s and with no checkpoint fetched, took
14 s to a vote and no write in 30 s.

**Lead,** not tried. A proven node that has only skipped commits could vote, though not lead, with no checkpoint at all: an election compares only where logs end.
But a node with no way to rebuild its state counts as damaged, and promise 4 rests on there being one such notion. It would have to tell a checkpoint
that it never had from one that it has lost, also across a restart. A member that returns from a power cut would have to be proven without one, too.

**Test,** expected to fail: [`h60_the_checkpoint_is_large`](../../crates/sim/open-bugs/h60_the_checkpoint_is_large).
