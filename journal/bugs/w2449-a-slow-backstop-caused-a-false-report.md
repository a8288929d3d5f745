# W2449: a slow backstop caused a false report of a certain loss

**Status: fixed.** [The audit of 0.4](../findings/checking-0-4-from-outside.md#a-slow-keeper-causes-a-false-report) found it.

**How it showed.** Only the backstops had the last writes, and their disks were slow. The voters said that no intact copy was left, and `caulk recover` then gave three writes up.

Seed 88100149 of `ragged` with power-safe keepers met the same at 5d6fa5e9. A doubt stood, the keeper that had the last entries was rebooted, and the voters then reported those entries too.

**Cause.** A survey reported a known commit as gone without waiting for any keeper.

**Fix.** It reports no loss while a keeper on duty is silent, as for a silent voter. The voters say that they wait for it.

**Cost.** Beside a backstop that never returns, a real loss shows as that wait until `caulk recover` names it.

**What it left.** An ordinary keeper that stood in, and was as slow, could still cause such a report ([W3000](w3000-a-slow-ordinary-keepers-writes-were-given-up.md)).

**Test.** The two scripts `w2449_*`.
