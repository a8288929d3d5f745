# H55: a member that has missed a secret refuses newcomers

**Status: open.** One of its two cases is fixed. Who found it was not recorded.

**How it shows.** This is what is left of [H6](h06-a-member-refuses-newcomers.md), where each member has a certificate of its own. A member goes down between a removal, or a forced
recovery, and the secret that follows it. When it returns, all the members that it knows are gone. It refuses those who joined
meanwhile, so three healthy voters take no write. Its status asks for the present `--initial-cluster`, and [S30](s30-a-removed-member-forges-a-card.md) has the other ways on.

**Cause.** A card must have the newest secret that its reader has. A node that has a removal and not its secret knows nothing that the removed member does not.

**The case that is fixed.** A configuration kept only the last 16 secrets, so the same happened to a member that was down during 16 removals. Now the leader marks, with each new secret,
the members that have kept up since the one before. A configuration also keeps the secret that has a member's mark, and eight on each side, for what that member has had
since or lost in a power cut. What a reader demands of a card has not changed, so S30 stays closed.

That costs up to 300 bytes in a configuration for each member that is away. A member that joined and was removed during an absence can get into the absent node, as S30 says, and now
however long that absence is. An old copy of a disk has no mark, and still believes no card after 16 removals. Nor does a member that lagged through more than eight removals in a row,
was just behind the last of them when it went down, and then missed 16.

**Lead,** not tried. To believe any card with the secret before would be S30. But a node could keep the addresses of those removed since that secret, and believe it from a caller whose
certificate is valid for none of them. That would still refuse a successor on the same host, and admit a removed member that has a second certificate. After a forced recovery, nobody knows whom the lost entries removed.

**Tests.** Expected to fail:
[`h55_a_member_that_missed_a_secret_refuses_newcomers.py`](../../bug-tests/open/h55_a_member_that_missed_a_secret_refuses_newcomers.py). Of the fix:
the first half of `a_card_that_a_removed_member_could_have_made_admits_nobody_until_the_operator_does` in `crates/lab/tests/operator/tls.rs`, and
`the_secret_of_a_member_that_is_away_is_kept_until_it_has_caught_up` in `crates/consensus/src/tests/configuration.rs`.
