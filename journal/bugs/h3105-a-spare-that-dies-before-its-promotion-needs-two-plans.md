# H3105: a spare that died before its promotion needed two plans

**Status: fixed.** A reading of [the design of healing](../healing.md) found it, and its test showed it.

**How it showed.** The spare died after the old voter's removal. A plan that retired both machines was refused, and four voters were left until a person had planned twice.

**Cause.** The lock knew nothing of the heal, so the plan would have dropped a spare that was in use.

**Fix.** If the spare's machine is retired as dead, the plan first enters the heal as a move. It then replaces both, as it does when the newcomer of a move dies.

**Cost.** A person is still needed, since the cluster has only one spare voter.

**Test.** `a_spare_that_dies_between_the_removal_and_its_promotion_is_replaced_by_one_plan`.
