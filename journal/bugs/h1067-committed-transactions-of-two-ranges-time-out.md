# H1067: after a failover, committed transactions of far-apart ranges time out

**Status: open.** The fix of [H87](h87-transactions-of-two-keys-got-no-answer.md) leaves it, as its author noted.

**How it shows.** The leader dies with 7,000 transactions under way through one follower. Each reads two small ranges, in a store of 100,000 keys. All took effect, and 1,102 were answered. With 4,000 all were, and so were
7,000 that read two single keys.

**For an operator.** After a failover or a broken link, thousands of committed transactions can time out, if each reads two ranges or over 16 keys that lie far apart.
What helps: Read the keys to see whether they took effect.

**Cause.** For over 16 keys, or two ranges, an answer is rebuilt from one view. A member makes views of over 16,384 keys one at a time.

**What was done.** That view had all keys. It now goes only from the first key that was read to the last, which cures transactions that stay under one small prefix.

**Lead.** One view for all such calls, moved forward entry by entry.

**Tried.** Making eight such views at a time. Of 7,000 transactions, 1,169 were then answered, against 1,142 without, in one run each on a busy machine.

**Tests.** `an_answer_is_rebuilt_from_the_past_of_just_the_keys_that_were_read`. Expected to fail: [`h1067_committed_transactions_of_two_ranges_time_out`](../../bug-tests/open/h1067_committed_transactions_of_two_ranges_time_out.py).
