# W750: tokens that came together were not renewed

**Status: fixed.** Found by a test with real clients.

**How it showed.** 1,500 watchers behind one address resumed on one member, while two of five died. The tokens of all beyond 1,024 expired
although they were in use. The next change to any user or role cancelled those watches.

**Cause.** An address may have 1,024 first renewals under way, because anybody can make up tokens. A use beyond that was dropped, in the hope of
another. A stream shows its token only once, and so may a client that calls seldom.

**Fix.** The rest wait their turn, whether or not their calls last. They count in the address's share of 65,536 renewed tokens, beyond which a use
still renews nothing.

**Cost.** An address that makes up tokens can keep that many tasks waiting, which took 32 MB beyond its share of memory.
It has no more requests in the node than before.

**Test.** `tokens_that_are_shown_together_and_only_once_are_all_renewed`, in `services/tokens.rs`.
