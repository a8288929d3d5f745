# H128: a member could not join with what `etcdctl member add` prints

**Status: fixed.** A review of 778d5a8a found it.

**How it showed.** In a cluster with an `--initial-cluster-token`, a new member was refused as another cluster's. So was any member whose
URLs were spelt or ordered otherwise than in the cluster's record.

**Cause.** The handshake compared what the flags said, letter for letter, and `member add` prints no token.

**Fix.** A member that was given no token is told it. Among the URLs that flags list for a member, the one on record counts.
`member add` refuses another spelling of a member's URL. [The options](../identity-and-flags.md).

**Cost.** Such a node starts once more for each thing that it learns. Whoever can pose as a member can read the token ([K1066](k1066-a-certificate-for-a-members-name-is-enough.md)).

**Test.** `a_new_member_needs_no_token` and `the_order_and_spelling_of_urls_matter_neither_at_a_founding_nor_a_restart_nor_on_a_new_disk` in
`crates/lab/tests/operator/initial_flags.rs`.
