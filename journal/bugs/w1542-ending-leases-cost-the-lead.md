# W1542: a leader made way because it was busy ending leases

**Status: fixed.** A trial with 950,000 leases found it.

**How it showed.** While it ended 65,000 leases a second, the leader said that it was short of CPU, and handed over. The election restarted the other 523,409,
whose holders were dead. Their keys stayed 40 s longer.

**Cause.** A leader compares its own delays with its followers'. Only a leader ends leases, so its successor would have been as slow.

**Fix.** A leader does not make way while leases are overdue, nor for two election timeouts after that. If they are over a minute late it is too slow for
them, and may make way after all.

**What was not chosen.** A hand-over could carry the deadlines, so that no voluntary change of leader restarts a lease. Most renewals are not in the log, so
that is an entry of up to 16 bytes for each lease, written just when the leader is slow.

**Cost.** A leader whose disk is really slow stays for as long as it has such a backlog.

**Test.** The script `a_slow_leader_ends_a_crowd_of_leases_before_it_makes_way`.
