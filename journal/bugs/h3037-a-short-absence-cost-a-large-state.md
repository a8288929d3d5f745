# H3037: a short absence cost two members their large states for minutes

**Status: fixed.** A test of [jumps](../members-that-kept-their-power.md) on real processes found it. No release has it.

**How it showed.** Two followers were paused for 10 s. The state had 190 MB, the log grew by 8 MB a second, and their disks gave 22. Writes were quick again after 2 s, but in four runs of four neither was ready within 60 to 110 s.
Under 0.4 both took 5 to 12 s.

**Cause.** They jumped over a gap of 45 MB. While they fetched that, their replay stood still, and the new log outgrew the 96 MiB that are kept in memory. Each new byte then cost their disks three passes, so the replay only kept pace, and it
paused for 30 s at the next checkpoint. In order, they would have applied each entry from memory as it came.

**Fix.** A member jumps for the sake of quick writes only if it has missed more than half of what the state holds. The other reasons for a jump are unchanged.

**Cost.** With a large state, writes stay slow after a short absence until one of the two has been sent what it missed, as in 0.4. With a state of 46 MB, the least gap for a jump rises from 16 MiB to 23 MB.

**What stays.** After a longer absence, or a kill, such a member still gains nothing on its replay if its disk gives less than three times the log's rate. That is [H26](h26-trimmed-faster-than-fetched.md)'s case.

**Tests.** [`a_short_absence_costs_no_large_state`](../../crates/sim/scripts/catching_up/a_short_absence_costs_no_large_state), and the planted bug `a-short-absence-costs-the-state`.
