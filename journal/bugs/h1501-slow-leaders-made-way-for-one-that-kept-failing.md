# H1501: slow leaders made way for a member that kept failing

**Status: fixed.** The simulator found it, in a run of `unruly` in which most disks were slow.

**How it showed.** The three healthy voters had slow disks. A fourth had a quick one, and lost power every 1.4 s. Each new leader handed over to it, and no write was taken in 60 s and twelve terms.

**Cause.** A slow leader makes way for a follower that is much quicker (R14). One that has only just started has had no time to be slow, and was always the quickest.

**Fix.** It makes way only for a follower that has been proven for a window, and for at least an election timeout.

**Cost.** A slow leader stays that much longer after its only quick follower was restarted.

**Test:** [`a_slow_leader_does_not_make_way_for_one_that_keeps_failing`](../../crates/sim/scripts/away/a_slow_leader_does_not_make_way_for_one_that_keeps_failing).
