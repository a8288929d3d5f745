# H665: a flood of writes ended the leases of its own address

**Status: fixed.** Found by a test of the guards.

**How it showed.** While large writes used up an address's share of `RequestBytes`, each of its streams of renewals ended with `too many
requests`, and its leases expired.

**Cause.** Renewals had a reserve of places in the node, but none of bytes in front of it.

**Fix.** Each claim for a renewal, from its stream's inbox to its answer, moves to a reserve of 32 MiB if it finds no room. The reserve is
shared between addresses like any pool. A renewal in JSON counts among the streams, and no longer among the calls.

**Cost.** Clients can make a node hold 32 MiB more. The limit for one address is the same.

**Tests.** `a_renewal_reaches_the_node_while_its_address_has_no_room_for_requests`.
