# W2404: a restart during `caulk recover` forgets which revisions are in doubt

**Status: fixed.** A test of [the recovery that keeps the history](../proof-after-a-blackout.md) found it on real processes. It is what the first fix of [K13](k13-a-deposed-leader-has-the-same-revisions.md) left, and no release had it.

**How it shows.** A blackout drops an election and the writes after it, and the old leader's last writes have their revisions. A person accepts the report. In the 3 s before there is a leader,
the next leader restarts, or there is a second blackout. Watchers that saw the vanished writes then go on, and miss the kept ones. Nor is the recovery put on record for [receipts](w2402-a-vanished-records-receipt-was-accepted.md).

**Cause.** The voters had the count of doubtful entries only in memory. Once they were told, they copied those entries to each other, so a second plan found none.

**Fix.** The count is a part of the hard state, so the memo and the metadata have it. A survey's answer carries it, and the asker saves what it hears. A voter passes over the doubt only when
every voter's answer has it, aged. The consent itself stays in memory, because a second blackout could take the log back to the same end.

| Option | Verdict |
|---|---|
| Doubt all that follows the newest known commit | It needs no memory. But the saved commit lags, so every honest blackout under load would compact the watchers that were up to date |
| Save the count, and go on at once | A voter that the command never reached could lead. And these disks have just dropped syncs, so all could drop the count and keep the copies |
| Strike the count out once its gap is committed | A blackout could drop the gap and keep the striking. The terms already show whether a gap has followed |
| Let a second plan merge the counts | It cannot see whether the kept log has the first gap. The leader can |
| **Keep the last eight, and go on once all voters have aged them** | Chosen |

**Cost.** If any entry is in doubt, `caulk recover` takes W longer. A command that is interrupted before it reaches a voter that kept its memory must be run again.

**Tests.** Script `proof/a_doubt_outlasts_restarts_and_blackouts`, and `a_gap_owes_every_doubt_since_the_last_gap_and_no_other`. Planted bug `a-doubt-is-passed-over-before-it-has-aged`.
