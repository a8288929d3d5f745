# H2142: `apply` and `plan` missed a heal if they found no leader at that moment

**Status: fixed.** A lab test of healing failed once in five runs on a busy machine. No release has it.

**How it showed.** `fleet apply --wait 60s` said that a cluster was "being healed", and exited 1, although that heal had ended seconds before.

**Cause.** Only a leader's word is written into the lock, and each cluster was asked once. We did not trace why that run found no leader, but a leader that is out of reach for a second has the same effect.

**Fix.** While followers tell of a heal that no leader has confirmed, both commands ask again, for up to 10 s.

**Cost.** They take that much longer while a cluster with an unrecorded heal is stopped.

**Test.** `apply_records_a_heal_though_the_leader_is_briefly_out_of_reach`.
