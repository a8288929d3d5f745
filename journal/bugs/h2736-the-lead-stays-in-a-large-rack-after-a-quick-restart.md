# H2736: the lead stays in a large rack after a quick restart

**Status: fixed.** A check of clients' records against the promises found it, at 5d6fa5e9.

**How it shows.** The leader, alone in its rack, gets SIGTERM and is back within a heartbeat. Its successor in a rack of two still led 340 s later, so that rack's outage would need an election.
With a pause of 30 ms to 3 s before the start, the lead returned in 13 of 13 runs.

**Cause.** The successor took the handover for an operator's choice. That holds until a better placed voter has been away, but only a heartbeat looked for that.

**Fix.** A broken connection to such a voter ends the choice too, even if it comes before the successor is elected. To say in the transfer why it was made would have needed a new message, and so `finalize`.

**Cost.** An operator's choice also ends if that connection merely breaks and is made again.

**Tests.** [`the_rack_of_one_leads_again_after_a_quick_restart`](../../crates/sim/scripts/leaders/the_rack_of_one_leads_again_after_a_quick_restart), the planted bug `a-quick-restart-passes-for-a-choice`, and
[`h2736_the_lead_stays_in_a_large_rack_after_a_quick_restart`](../../bug-tests/fixed/h2736_the_lead_stays_in_a_large_rack_after_a_quick_restart.py).
