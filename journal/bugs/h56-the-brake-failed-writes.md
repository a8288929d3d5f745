# H56: writes failed for the sake of one slow member

**Status: fixed.** Who found it was not recorded.

**How it showed.** In a script, the leader was slowing writes for a member that trimming had overtaken, and 41 puts came at once. The last
timed out, although four members were healthy. That breaks promise 5.

**Cause.** [H26](h26-trimmed-faster-than-fetched.md)'s brake held the log to the member's pace, which may be one batch in an election timeout,
however long the queue grew. Clients who write at a rate of their own would have had their excess fail for as long as that member ran.

**Fix.** The brake gives way to a write that has waited for 1.5 election timeouts. That was [not enough](h65-the-brake-filled-the-room.md).

**Cost.** If clients keep more under way than the member can take in during that time, it does not catch up until they write less. Only refusing their
writes could change that. Meanwhile each write may take 1.5 election timeouts longer, until the member is stopped or made quicker.

**Test.** [`a_slow_member_makes_no_write_fail`](../../crates/sim/scripts/catching_up/a_slow_member_makes_no_write_fail).
