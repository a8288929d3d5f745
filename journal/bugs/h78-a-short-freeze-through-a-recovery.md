# H78: a member that was frozen briefly through a forced recovery halted needlessly

**Status: fixed.** This is what was left of [H47](h47-a-frozen-member-halts-after-a-recovery.md), as the author of that fix noted.

**How it showed.** A member was frozen while writes went on, `caulk recover` gave up entries that it held or that waited in its sockets, and it was thawed, all within
ten election timeouts. It halted, and needed an empty directory. Nothing was lost beyond what `caulk recover` gave up.

**Cause.** It dated the waiting messages by when it read them, which looked like an old era at work. Only a longer silence voids them.

**Fix.** The command makes its plan no sooner than ten election timeouts after any node that answers last had a leader, asked for votes, or started. A member that is thawed after
that has been silent for long enough. There is no wait if every absent member's machine refuses connections.

A shorter silence would have cost round trips or elections after ordinary stalls. To go by the leader's clock alone would have let one slow clock hide writes that are
really lost ([K7](k07-slow-clocks-hide-an-old-era.md)).

**Cost.** Right after an outage, `caulk recover` can take up to 10 s longer. Its replies changed format.

**Tests.** Script `forced_recovery/a_short_freeze_through_a_recovery`, and for the command's own wait
`recover_waits_for_ten_election_timeouts_if_a_member_may_be_frozen` in `crates/lab/tests/operator/commands.rs`.
