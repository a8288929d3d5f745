# S30: a removed member forges a card

**Status: fixed.**

**How it showed.** In an attack on the first fix of [H6](h06-a-member-refuses-newcomers.md), which brought it. A removed member's machine, with
its certificate not yet revoked, called from another port and showed a card that listed itself. A healthy lone voter stopped. A node
with no leader admitted it as a peer, which can read and write everything. Once that was refused, a founder that was still in
`--initial-cluster` could do it after 16 later removals.

**Cause.** A card was sealed only with the cluster's id, which a member still knows after its removal.

**Fix.** Where peers use TLS, the leader logs a new secret as soon as a removal is committed, and after a forced recovery. A card must have
the newest secret that its reader has. The secret cannot be in the entry of the removal, which the removed member may have to read. And a node
that holds the secret tells that member nothing, even if it has not yet heard that the removal is committed, as after a restart. A card is shown
only to the members on it, and answers to forwarded calls have no secrets.

**What no fix can close.** A node that has missed the removal of R cannot refuse R ([K1065](k1065-a-node-that-missed-a-removal-admits-the-removed.md)). Take the history in which R was never removed, and is rightly
calling. The node has the same disk in both, and R can say the same words. That holds whether the node knew R, or R joined while it was away, and in the
first history it must admit R, or three healthy voters take no write. In the same way, a lone voter on an old image must stop for a member that
has since been removed. And a recovery that has to wait for R, because the disks have lost the removal, hides nothing from it. Only revoking the certificate tells the histories apart.

**What was considered.** Each member could have a key, and sign for those whom it adds. That keeps out the same callers, and needs a private key that
outlives damage to the metadata, and a chain of signatures that must be cut off somewhere too. Tying a card to the caller's certificate
proves only its host. Refusing R altogether, as soon as a node held the next secret, hung 3 of 500 harsh seeds whose recoveries needed R. Asking for cards from two callers fails where one newcomer makes the majority.

**Cost.** One more entry for each removal, and usually about 300 bytes in a configuration. A member that joined and was removed while a node was away can now
get into that node while it has no leader, as above. A node believes no card if it runs on a copy from 16 removals ago, or if its disk
has a removal and not the secret, which the leader appends as it learns of that commit. Such a node needs the present `--initial-cluster`, or, if it knows of 16 removals, one
member that it knows or `caulk recover` ([H55](h55-a-member-that-missed-a-secret.md)). A lone voter on such an image no longer stops when it is called ([K5](k05-an-image-looks-like-a-power-loss.md)).

**Test.** [`s30_a_removed_member_stops_a_lone_voter`](../../bug-tests/fixed/s30_a_removed_member_stops_a_lone_voter.py).
`a_card_that_a_removed_member_could_have_made_admits_nobody_until_the_operator_does`, in `crates/lab/tests/operator/tls.rs`. The tests of
secrets in `crates/consensus/src/tests/configuration.rs`. Planted bugs `any-card-is-genuine` and `a-removed-member-reads-the-next-secret`.
