# H1263: `fleet recover` did not count a replacement at a former address

**Status: fixed.** A test of the operator's tools found it.

**How it showed.** Two of three voters died. The plan put their replacements on machines that the cluster had once left. `fleet recover` asked for blank nodes, which were running.

**Cause.** A cluster gets its [former ports](../former-ports.md) again, and a member's id follows from its address. The roll call took each replacement for the removed member, which stands for nobody.

**Fix.** The plan is told which nodes the lock has as replacements, and counts those at any address. `caulk recover` alone cannot know that, and is unchanged.

**Cost.** None.

**Test.** [`h1263_a_replacement_at_a_former_address_does_not_count`](../../bug-tests/fixed/h1263_a_replacement_at_a_former_address_does_not_count.py).
