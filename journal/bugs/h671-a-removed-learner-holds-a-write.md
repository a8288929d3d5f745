# H671: a learner that is removed holds a write

**Status: open.** Found while fixing [H120](h120-a-departing-member-held-a-write.md).

**How it shows.** The last write through a learner that is being removed waits for seconds, and then fails.

**Cause.** A learner is removed by one entry, with which the leader stops talking to it. So it sees only silence, and holds its calls for a
new leader.

**Lead.** Announce a learner's removal by an entry of its own, as a voter's is. That changes R11, so it needs the model, and a format version.
To end all calls once a peer's refusal tells of the removal would shorten the wait, but leave the write in doubt.

**Test,** expected to fail: [`h671_a_removed_learner_holds_a_write`](../../crates/sim/open-bugs/h671_a_removed_learner_holds_a_write).
