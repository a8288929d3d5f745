# H40: a fourth member that kept restarting held up every commit

**Status: fixed.**

**How it showed.** With `--survive-power-loss-of all`, one member was down and another restarted more often than every W. The three
healthy ones took no write. `--climate unruly` found it. With any setting, such a member could also hold up an election, if it had one of
the three on record as away.

**Cause.** The fourth always caught up at once, so the leader asked for no trio, or gave it up. But its log ages afresh at each start, so
no entry ever aged on four. Nor did the withdrawal of its record, and a candidate that four were willing to elect asked for no permits.

**Fix.** When a commit is overdue and a majority have done their part, the followers that have not count as unsteady, as after three
stalls. The leader also leaves a trio that has an unsteady member for one that has none. A candidate that has waited for an election
timeout and W leaves out a voter whose record keeps the four from being a quorum.

**Cost.** The three keep their permits for W and 5 s longer. After that the fourth is tried again, and writes stall for 3 to 5 s.

**Tests.** Scripts `away/a_fourth_that_never_stays_for_a_window_is_left_out` and `away/a_record_that_is_never_withdrawn_holds_up_no_election`.
