# H6: a member that was down refuses those who joined meanwhile

**Status: fixed.** Found by the review of bbff0a6.

**How it showed.** n5 was down while n1 and n2 were replaced by n6 and n7. Then n3 and n4 failed, and n5 started. Three healthy
voters took no write, until n5's flags were edited.

**Cause.** A node heard of new members only from those that it knew already.

**Fix.** A caller that is refused as no member shows its committed configuration, sealed with the cluster's secret id. A node that has
had no leader for 5 s takes it as hearsay, if it is later than its own, of the same era, lists both, and is not a removed member's.
The same card shows a lone voter that its disk is from before the cluster grew, and it then stops serving.

A removed member knows that id too. So where each member has its own certificate, a card must also have a secret that changes at each removal
([S30](s30-a-removed-member-forges-a-card.md)). A member that was removed and added again shows its card as well.

**Cost.** Such an outage lasts 5 s longer than it must. The lone voter serves until the first call reaches it, after each start. With
certificates of their own, a node that went down during a removal still needs its operator ([H55](h55-a-member-that-missed-a-secret.md)).

**Test.** `a_member_that_was_down_while_others_joined_goes_on_with_them_alone` and
`a_lone_voter_from_before_its_cluster_grew_stops_serving_when_it_is_called`, in `crates/lab/tests/operator/unknown_callers.rs`.
The tests of cards in `crates/consensus/src/tests/configuration.rs` have those that are not believed.
[`h06_a_member_with_its_own_certificate_refuses_newcomers`](../../bug-tests/fixed/h06_a_member_with_its_own_certificate_refuses_newcomers.py) and
[`h06_a_member_that_was_added_again_is_refused`](../../bug-tests/fixed/h06_a_member_that_was_added_again_is_refused.py).
