# S33: a stranger can run `caulk recover` through a node that never saw authentication on

**Status: open.**

**How it shows.** A member was down when authentication was turned on. It starts with a plain-text port, and has not yet heard from a peer.
A stranger runs `caulk recover` on it, with a blank node of their own. The other members follow, and set aside the users and all later writes.

**Cause.** That node cannot know ([S4](s04-recover-needed-no-user.md)), and a forced recovery does not say whether an administrator made it.

**What was tried.** Judging by the sender's stamp is not enough: the stranger can turn authentication on in the new era. The node that
applies a forced recovery must record in it whether the caller was proven, and members that know of authentication must refuse the rest. Nodes
that check certificates are safe.

**Test,** expected to fail:
[`s33_a_stranger_recovers_through_a_node_that_was_away`](../../bug-tests/open/s33_a_stranger_recovers_through_a_node_that_was_away.py).
