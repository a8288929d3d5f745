# H1104: `apply` promotes a held learner

**Status: fixed.** A test of the operator's tools found it. An earlier fix caused it, so 0.2 lacks it.

**How it showed.** One of three voters was dead. Its replacement was held while it filled. `apply` promoted it, and then refused to remove
the dead voter. The approved stop left two of four.

**Cause.** The hold was checked only before the removal, and with three voters the promotion comes first.

**Fix.** It is checked before each attempt to promote too. It does not bar the removal of a member that the cluster already does without.

**Cost.** While a learner fills, `apply` asks for holds twice a second.

A test of the fix showed that a hold barred the removal after all, if the newcomer voted already, since each round begins by trying to
promote. That try is now let through.

**Tests.** [`h1104_apply_promotes_a_held_learner.py`](../../bug-tests/fixed/h1104_apply_promotes_a_held_learner.py) and
[`h1104_a_hold_keeps_a_dead_voter_beside_its_successor.py`](../../bug-tests/fixed/h1104_a_hold_keeps_a_dead_voter_beside_its_successor.py).
