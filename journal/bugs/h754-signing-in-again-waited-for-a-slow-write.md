# H754: signing in again waited for a slow write

**Status: fixed.** Found by a test with real clients.

**How it showed.** With authentication on, a clean stop of one of three members cost a quarter of etcd's Go clients a renewed lease of 5 s.

**Cause.** That client signs in for each new stream. A new token is a write, which took W, and the renewal took another.
[H662](h662-renewals-waited-for-commits-that-age.md) removed the second when a follower stops. After an election both remained.

**Fix.** From 3.5 on, the client's sign-in carries its current token. Once the password is verified, a linearizable read asks whether that token is the
same user's, and has over a minute left. If so it is given back, and renewed as by any use. Nothing rests on an uncommitted write. The read may be
forwarded, and so needs version 3.

Of 45 processes of `etcdctl lease keep-alive` 3.5.1, a stop of the leader cost 15, 12, 8 and 9 their leases before, and none in four runs after.
Clients that send no token are [H755](h755-a-new-token-takes-a-window.md).

**Cost.** One more read. A client that wants a different token must sign in without its old one.

**Tests.** [`h754_signing_in_again_waits_for_a_slow_write`](../../bug-tests/fixed/h754_signing_in_again_waits_for_a_slow_write.py), and
`a_token_is_given_back_only_to_its_user_and_not_near_its_end`.
