# W2524: a leader with room was called full

**Status: fixed.** A test of the system's limits found it in release 0.4.

**How it showed.** Too few followers had room. The leader, with gigabytes free, raised `caulk_disk_full`, and `caulk status` asked for room on it. It did not advise bringing back an absent voter, which would have ended the outage.

**Cause.** The leader's report of its own disk included its judgement of the cluster's.

**Fix.** It reports only its own disk, and the status gives both cures.

**Cost.** The `NOSPACE` alarm now shows only on the members that are full.

**Tests.** [`a_leader_with_room_is_not_called_full`](../../crates/sim/scripts/away/a_leader_with_room_is_not_called_full) and `full_disks_beside_an_absent_voter_have_two_cures`.
