# H2736: the lead stays in a large rack after a quick restart

**Status: open.** A check of clients' records against the promises found it, at 5d6fa5e9. No fix has been tried.

**How it shows.** The leader, alone in its rack, gets SIGTERM and is back within a heartbeat. Its successor in a rack of two still led 340 s later, so that rack's outage would need an election.
With a pause of 30 ms to 3 s before the start, the lead returned in 13 of 13 runs.

**What helps.** Run `etcdctl move-leader`.

**Cause,** by reading. `Placement::new` in `raft/leader/placement.rs` takes the handover for an operator's choice. `review_placement` clears `is_chosen` only if a heartbeat finds the old leader absent.

**Lead.** Say in the transfer why it was made, or clear the flag when the link goes down.

**Test,** expected to fail: [`h2736_the_lead_stays_in_a_large_rack_after_a_quick_restart`](../../bug-tests/open/h2736_the_lead_stays_in_a_large_rack_after_a_quick_restart.py).
