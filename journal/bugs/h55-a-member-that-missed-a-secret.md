# H55: a member that has missed a secret refuses newcomers

**Status: open.** Two of its three cases are fixed. Who found it was not recorded.

**How it shows.** This is what is left of [H6](h06-a-member-refuses-newcomers.md), where each member has a certificate of its own. A member goes down between a removal
and the secret that follows it. When it returns, all the members that it knows are gone. It refuses those who joined
meanwhile, so three healthy voters take no write. Its status asks for the present `--initial-cluster`, and [S30](s30-a-removed-member-forges-a-card.md) has the other ways on.

**For an operator.** If members have separate certificates, one that went down during a removal, or during a `recover` that left out a running node, can refuse members that joined later.
What helps: Update its `--initial-cluster`.

**Cause.** A card must have the newest secret that its reader has. A node that has a removal and not its secret knows nothing that the removed member does not.

**Fixed: a forced recovery.** Its secret followed only the first commit, which is an election and a window later. Now `caulk recover` draws it, and the era's first configuration has it. No format changed.
A replaced machine is told of the era without the secret. If a node that is no member answers the command, none is drawn, and the leader logs one as before.

**Fixed: many removals.** A configuration kept only the last 16 secrets, so the same happened to a member that was down during 16 removals. Now the leader marks, with each new secret,
the members that have kept up since the one before. A configuration also keeps the secret that has a member's mark, and eight on each side, for what that member has had
since or lost in a power cut. What a reader demands of a card has not changed, so S30 stays closed.

That costs up to 300 bytes in a configuration for each member that is away. A member that joined and was removed during an absence can get into the absent node, as S30 says, and now
however long that absence is. An old copy of a disk has no mark, and still believes no card after 16 removals. Nor does a member that lagged through more than eight removals in a row,
was just behind the last of them when it went down, and then missed 16.

**Why the rest is left.** Such a node knows nothing that the removed member does not. So that member can say all that a newcomer can, and only their certificates differ. These were weighed, and none was built:

- *Believe any card that has the secret before.* That is S30.
- *Believe it if the caller's certificate is valid for no address that was removed since.* The removed member then gets in with a second certificate, or through any holder of one whom it tells
  the old secret, and a peer can read and write everything. A successor on the same host is still refused. And after a forced recovery, as in the test, nobody knows whom the lost entries removed. So
  this opens a hole, to end a wait that one flag ends, and not in every case.
- *Put the secret in the removal.* The removed member may have to read that entry.
- *Put a hash of the secret in the removal,* and believe a card that has its preimage. That is the best lead, and fits the present format, as the last of a stale list. But the gap is only one sync of the leader's,
  and the hash is no help if the leader fails in it too, as in a rack's outage.

**Tests.** Expected to fail:
[`h55_a_member_that_missed_a_secret_refuses_newcomers.py`](../../bug-tests/open/h55_a_member_that_missed_a_secret_refuses_newcomers.py). Of the fixes:
[`h55_a_member_goes_down_just_after_a_forced_recovery.py`](../../bug-tests/fixed/h55_a_member_goes_down_just_after_a_forced_recovery.py), `an_eras_first_secret_reaches_only_its_members`,
the first half of `a_card_that_a_removed_member_could_have_made_admits_nobody_until_the_operator_does` in `crates/lab/tests/operator/tls.rs`, and
`the_secret_of_a_member_that_is_away_is_kept_until_it_has_caught_up` in `crates/consensus/src/tests/configuration.rs`.
