# H55: a member that has missed too many secrets refuses newcomers

**Status: open.** Who found it was not recorded.

**How it shows.** This is what is left of [H6](h06-a-member-refuses-newcomers.md), where each member has a certificate of its own. A member is down during 16
removals, or goes down between a removal and the secret that follows it. When it returns, all the members that it knows are gone. It refuses those who joined
meanwhile, so three healthy voters take no write. Its status asks for the present `--initial-cluster`, and [S30](s30-a-removed-member-forges-a-card.md) has the other ways on.

**Cause.** A card must have the newest secret that its reader has, and a configuration keeps the last 16. A node that has a removal and not its secret knows
nothing that the removed member does not.

**Leads,** none of them tried. More secrets would only move the limit. A card could be signed by the caller's key and the node told to trust its certificate, but that is the operator's
work again. The second case has no fix short of that: to believe a card there is S30.

**Test,** expected to fail, of the first case:
[`h55_a_member_that_missed_16_removals_refuses_newcomers.py`](../../bug-tests/open/h55_a_member_that_missed_16_removals_refuses_newcomers.py).
