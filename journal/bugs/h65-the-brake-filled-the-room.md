# H65: the brake still made writes fail, outside the leader's queue

**Status: fixed.** Found by a test of the fix of H56.

**How it showed.** One address wrote 300 values of 64 kB a second. The leader slowed writes for a member that trimming had overtaken, and thousands
failed with `too many requests`, although four members were healthy. That breaks promise 5.

**Cause.** The brake gave way only to a write that had waited for 1.5 election timeouts in the leader's queue ([H56](h56-the-brake-failed-writes.md)).
But a server lets in only 12 MiB from one address. Those left in time, and the rest waited outside until they were refused.

**Fix.** The brake also gives way while the queue has over 256 KiB, with 2 KiB added for each write. That is half of the least room that an address
ever has. In the same run no write now fails, and the 99th percentile is 32 ms in place of 7 s.

**Cost.** Only clients who together keep less than that under way are slowed: about a hundred small writes, or three of 64 kB. Under any other load a member must
catch up by itself, so [H26](h26-trimmed-faster-than-fetched.md) is open again.

**Test.** [`a_slow_member_holds_back_no_long_queue`](../../crates/sim/scripts/catching_up/a_slow_member_holds_back_no_long_queue).
