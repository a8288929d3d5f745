# S910: the tokens that an address shows were in no account

**Status: fixed.** The fix of [W750](w750-tokens-that-came-together-were-not-renewed.md) left it, as its author noted.

**How it showed.** An address that made up 65,536 tokens took 32 MB beyond its share of memory.

**Cause.** Each has a task that renews it. Those were limited by their number alone.

**Fix.** Each counts for 1 KiB in the share, and needs room there first.

**Cost.** While an address's share is full, it has only 16,384 tokens renewed, which is one for each stream that it may have.

**Test.** `tokens_count_in_their_sources_memory_but_each_stream_can_have_one`.
