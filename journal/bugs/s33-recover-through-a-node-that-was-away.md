# S33: a stranger could run `caulk recover` through a node that never saw authentication on

**Status: fixed.** Who found it was not recorded.

**How it showed.** A member was down when authentication was turned on. It started with a plain-text port, and had not yet heard from a peer.
A stranger ran `caulk recover` on it, with a blank node of their own. The other members followed, and set aside the users and all later writes.

**Cause.** That node cannot know ([S4](s04-recover-needed-no-user.md)), and a forced recovery did not say whether an administrator made it.

**Fix.** The node that is given a forced recovery records in it whether the caller was proven. A member whose own history has authentication on
follows no other. The node that did not know could still be taken out of the cluster in this way, which is [S50](s50-a-stranger-takes-one-node.md).
Since that fix it takes an old image of a disk for a member not to know.

**Cost.** One byte in the metadata and between peers. If an operator recovers on such nodes alone, with no proof, a member that knew does
not follow until it is emptied.

**Test.** [`s33_a_stranger_recovers_through_a_node_that_was_away`](../../bug-tests/fixed/s33_a_stranger_recovers_through_a_node_that_was_away.py).
