# H3038: a full voter was preferred to slow ones for a trio

**Status: fixed.** A chaos run on real processes found it, on a very busy machine.

**How it showed.** One voter was down, one had a full disk with a little of its last segment left, and two had disks that took 100 ms a call. No write was taken for 30 s. Four of six trios had the full voter, and each had to be replaced and age again.

**Cause.** A full voter answers at once, and keeps up until its last segment ends. It was passed over only once it lagged. Until then it also made four that kept up, so that no trio was asked for.

**Fix.** If just three voters have room, and a commit is overdue or a trio is asked for anyway, those three are the trio.

In 44 simulated stories of this kind, the median of the longest pause fell from 8 s to 6 s. The worst two stayed at 19 and 20 s, and were not traced. That run also kept a slow leader from making way just after a change of trio, which was not kept.

**What stays.** The chaos run also lost time to elections on those slow disks, which is [H647](h647-very-slow-disks-outlast-promise-5.md). Its seed was not run again.

**Cost.** Such a trio's writes age, although the full voter might have made a fourth for a little longer.

**Tests.** [`a_full_voter_is_left_out_of_a_trio`](../../crates/sim/scripts/away/a_full_voter_is_left_out_of_a_trio), and the planted bug `a-full-voter-joins-a-trio`.
