# H1067: after a failover, committed transactions of far-apart ranges timed out

**Status: fixed.** The fix of [H87](h87-transactions-of-two-keys-got-no-answer.md) left it, as its author noted.

**How it showed.** The leader dies with 7,000 transactions under way through one follower. Each reads two small ranges, in a store of 100,000 keys. All took effect, and 1,102 were answered.

**Cause.** Each answer was rebuilt from a view at a revision of its own, from the first key that was read to the last. A member makes views of over 16,384 keys one at a time.

**What failed.** Making eight such views at a time. Of 7,000 transactions, 1,169 were then answered, against 1,142 without.

**Fix.** One job serves all writes that read a range, or over 16 keys. It finds those keys once, as they were before the first of the writes, and moves them forward entry by entry. All 7,000 are now answered.

**Cost.** That job reads those entries a second time. A transaction that also reads an old revision still needs views of its own.

**Tests.** The script `h1067_answers_that_read_ranges_are_rebuilt_in_one_job`, and `the_responses_to_many_writes_are_rebuilt_from_one_look_at_the_past`.
