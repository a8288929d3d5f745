# W2404: a restart during `caulk recover` forgets which revisions are in doubt

**Status: open.** A test of [the recovery that keeps the history](../proof-after-a-blackout.md) found it on real processes. It is what the fix of [K13](k13-a-deposed-leader-has-the-same-revisions.md) leaves.

**How it shows.** A blackout drops an election and the writes after it, and the old leader's last writes have their revisions. A person accepts the report. In the 3 s before there is a leader,
the next leader restarts, or there is a second blackout. Watchers that saw the vanished writes then go on, and miss the kept ones. Nor is the recovery put on record for [receipts](w2402-a-vanished-records-receipt-was-accepted.md).

**For an operator.** If a member restarted while the command ran, have watchers list afresh. `--min-revision 1` makes the command compact everything instead.

**Cause.** The voters have the count of doubtful entries only in memory. Once they are told, they copy those entries to each other, so a second plan finds none.

**What was weighed.** To doubt all that follows the newest known commit would need no memory. But the saved commit lags, so after every honest blackout under load the watchers that were up to date would be compacted.
A leader that was not told could do that, but it cannot tell such a recovery from a blackout that a backstop has proven harmless.

**A lead.** Save the resumption in the metadata before the node takes its target, until a gap after it is committed, and let a second plan take the lower of the two bounds. That was not built.

**Test,** expected to fail: [`w2404_a_restart_during_recover_forgets_the_doubt`](../../crates/sim/open-bugs/w2404_a_restart_during_recover_forgets_the_doubt).
