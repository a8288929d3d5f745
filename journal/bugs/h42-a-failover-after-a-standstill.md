# H42: a failover on three nodes was slow after a standstill

**Status: fixed.** Who found it was not recorded.

**How it showed.** All five were frozen for 4 s. Half a second after they resumed, the leader and one more fell silent. In three runs the next
write took 11.2 s, 12.7 s and over 13 s, and in the last the waiting calls timed out. With no freeze before, it takes 7 to 8 s.

**Cause.** A node that has been late itself allows its peers more, up to 5 s (`context/lag.rs`), and a standstill counts as lateness. The
three asked for permits only after that time. If the one with the best log had been late twice, it did not even campaign for up to 7.5 s, and
denied the others its vote meanwhile. A standstill that struck a sync counted as two delays, since the next wake-up was late too.

**Fix.** Two peers that answer show that the machine runs again. So a candidate that has waited three election timeouts for a commit, and has campaigned
for one, asks for permits however late it has been. And a node that denies a pre-vote for its better log gives its leader no more than
one and a half timeouts of silence. A standstill counts once.

**Cost.** On an overloaded machine a permit may be taken needlessly after 3 s, where that took up to 5 s.

**Tests.** Scripts `away/a_standstill_does_not_stretch_the_next_failover` and `away/a_late_node_with_the_best_log_holds_up_no_failover`, and
`a_standstill_in_a_sync_does_not_put_off_suspicion_but_two_of_them_do` in `crates/consensus`. On real
processes it is the audit's `failover-on-three-after-freeze`.
