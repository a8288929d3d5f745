# K10: a member that is cut off for long accepts a token that the others end

**Status: open.** It is what the fix of [W60](w60-a-use-of-a-token-goes-uncounted.md) leaves, as the author of that fix noted.

**How it shows.** A member has no leader, while the others have one. It answers serializable reads with a token. If the log has heard of no use of that token for over
`--auth-token-ttl` by then, the token can end less than that time after such a read. The same goes for a use that a member takes with it when it stops, if the token is
already in its reprieve. Its client has to authenticate again. Nobody gains access to anything newer by this.

**For an operator.** A token can expire while it is used only on a member that is cut off.
What helps: Sign in again.

**Why no fix can exist.** The others cannot tell a member that is dead from one that is cut off and answers reads. In the first case the token must end some time, and in the
second it must not. The member cannot tell whether they have a leader. If it refused the token after a while, serializable reads would need a leader after all, and an
outage would use tokens up. In etcd a use on one member never counts on another.

**Test,** expected to fail: [`k10_a_member_is_cut_off_for_longer_than_a_token_lasts.py`](../../bug-tests/open/k10_a_member_is_cut_off_for_longer_than_a_token_lasts.py).
