# K1066: a certificate for a member's name is enough to become it

**Status: open.** It is the cost of the fix of [H128](h128-a-new-member-has-no-token.md), as its author noted.

**How it shows.** While n3 is down, an empty node runs at its address, with a new certificate for that host and no token. It is told the token, and is sent every key.

**For an operator.** Whoever has a certificate for a member's name can take its place while it is down, and get the cluster's token and keys.
What helps: Give peers an authority of their own.

**Why no fix is safe.** Two promises collide. That is all that a new member shows, if it is started with what `etcdctl member add` prints, and it shows no more after its disk is replaced.
To remember each member's certificate would shut out one whose machine was rebuilt.

**Test,** expected to fail: [`k1066_a_certificate_for_a_members_name_is_enough`](../../bug-tests/open/k1066_a_certificate_for_a_members_name_is_enough.py).
