# W48: a token ended early after a restart

**Status: fixed.** A test of the clients found it.

**How it showed.** With a time to live of 20 s, a token was used on a follower, and again 4 s later. The follower was restarted. The token
was refused 17.5 s after its last use.

**Cause.** A node renews a token that is in use four times in its time to live. Of the uses in between, only its memory knew.

**Fix.** Each renewal is for a quarter longer, and so covers them beforehand. A use whose node dies while its renewal is under way
was left to [W60](w60-a-use-of-a-token-goes-uncounted.md).

**Cost.** An unused token lasts a quarter of `--auth-token-ttl` longer.

**Test.** `a_renewal_covers_the_uses_that_only_this_process_will_know_of`.
