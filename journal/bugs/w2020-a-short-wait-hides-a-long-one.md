# W2020: a short wait of renewals hid a long one, and renewed leases ended

**Status: fixed.** We found it by repeating [the trial of overloaded renewals](../renewals-under-overload.md#method) on a busier machine. No release has it.

**How it showed.** 150,000 leases of 6 s were renewed five times as fast as three members on one core could answer. In six of seven runs, between 700 and 34,000 answers said that a lease had ended.

**Cause.** The leader kept one word of how long renewals wait. Only a longer wait renewed it, and after 1.5 s the next word of any member took its place. So once the longest wait stopped growing, the leader
went by another member's for a moment. A trace showed thirteen such drops of over 2 s in one run, such as from 23.1 to 11.7 s. The leases that were due in between ended at once.

We had first suspected that a member tells of a wait too late, since it did so only when that renewal had been answered. The trace did not show that, but one stream's turns can be seconds apart, so it was changed too.

**Fix.** The leader goes by the longest of all the words that still hold. Each holds for 2 s, and a quarter of its wait. A member also tells of the oldest renewal that still waits for its turn.
The two changes were not measured apart.

| 150,000 leases of 6 s, on a very busy machine | Renewals a second | Longest wait, s | Answers that a lease had ended |
|---|---|---|---|
| Before | 14,300 | 27.6 | 32,895 |
| After | 13,400 | 26.0 | 0 |
| After, with still less CPU | 9,400 | 57.7 | 78,202 |

In the last run over a hundredth of the renewals waited for more than the 30 s by which the leader puts leases off. We take that for the cause, but did not trace it.

**Cost.** When an overload ends, a dead holder's lease may end up to 9.5 s after that, and not 2 s.

**Tests.** The last story of the script `a_lease_outlasts_the_wait_of_its_renewal`, and `the_leader_is_told_of_a_renewal_for_as_long_as_it_waits_for_its_turn`. `caulk-lab cliffs renewals` repeats the trial.

## The limit of 30 s

That limit keeps a flood from holding a dead holder's lock for ever. But it also ends a lease whose renewal was sent in time, which is a wrong answer, and a late lock is not.

**We removed it,** reasoning that a member tells only of real waits in bounded lines. A test of the fix showed that to be wrong. A stream that is never read to its end seems to have waited since it began, so one busy client kept every lock
for as long as it liked. Many such streams can also make the real wait as long as they like.

**It is now two minutes,** which is enough for a million leases at the lowest rate in the table. Of that, at most 30 s may be the guess of how long a request lay unread. A word holds for at most 10 s, so locks are released that soon after an overload.

**What is left.** A renewal that waits for longer can still lose its lease, and a flood can put off a dead holder's by two minutes. To cure both, a member would have to say whose renewals wait, and it does not know that of those which it has yet to read.
The script has a story in which a renewal waits for a minute. The trial in the table was not repeated.
