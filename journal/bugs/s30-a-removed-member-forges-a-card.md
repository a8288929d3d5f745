# S30: a removed member forges a card

**Status: open.** It can no longer get into a node, but for one corner. It can still stop a lone voter.

**How it showed.** In an attack on the fix of [H6](h06-a-member-refuses-newcomers.md), which brought it. A removed member's machine, with
its certificate not yet revoked, called from another port and showed a card that listed itself. A healthy lone voter stopped. A node
with no leader would have admitted it as a peer, which can read and write everything.

**Cause.** A card is sealed with the cluster's id, which a member still knows after its removal.

**Fix.** A card admits a caller only if that could pose as a member anyway, or if `--initial-cluster` names it.

**What remains.** A lone voter still stops for such a card, until it is restarted. It cannot tell the card from a true one, which means
that its disk is old and that it is forking the history. That is the worse bug, so the rule stays. And a founder that is still in
`--initial-cluster` can forge its way into a node with no leader, once 16 later removals have made the node forget it. Without the flag's
word, such a node could not be told of new members at all. Revoking the certificate ends both.

**What was considered.** Tying a card to the caller's certificate proves only its host, and a configuration keeps only hashes of the
addresses that it has removed. Asking for cards from two callers fails where one newcomer makes the majority. A full fix needs a secret
that changes at each removal, and that the removed member is never sent, though today any peer may read any entry. That was not built.

**Cost.** H6 is open again where members have certificates of their own.

**Test.** `a_card_that_a_removed_member_could_have_made_admits_nobody_until_the_operator_does`, in `crates/lab/tests/operator/tls.rs`.
`bug-tests/open/s30_a_removed_member_stops_a_lone_voter.py` shows what remains.
