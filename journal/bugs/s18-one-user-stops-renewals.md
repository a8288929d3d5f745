# S18: one user kept others' tokens from being renewed

**Status: fixed.** Found by the review of bbff0a6.

**How it showed.** A user with no permission logged in 65,536 times, and kept using the tokens. Root's token, at another address,
then ended although it was used every second.

**Cause.** A node renewed at most 65,536 tokens, first come, first served.

**Fix.** The tokens that a node renews are a pool, which sources share like any other. One source can have as many as the whole
node had before, and that leaves as many again for the others.

**Cost.** A node may renew twice as many tokens. Users at one address still share one limit.

**Test.** `nor_do_valid_ones` in `services/tokens.rs`.
