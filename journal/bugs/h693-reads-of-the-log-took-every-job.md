# H693: one address's reads of the log made others' pages time out

**Status: fixed.** A test of the client port's guards found it.

**How it showed.** One address kept 6,000 calls of `Log/Read` open. Another's page of 500 keys took 13 s, or timed out.

**Cause.** Any read of over 256 keys needs one of eight jobs, and reads waited for those in the order of arrival.

**Fix.** Blocked reads are tried by address, and the one that was served longest ago goes first (`calls/turns.rs`). A forwarded read names its client, so that holds on the leader too. The page took at most 1.2 s, at a load of 110,
and 0.08 s beside a flood of sorted ranges.

**What failed.** At first a job for an old revision did not count as being served, so an address that used only those stayed ahead for good, and another's second page timed out. A test of the fix
showed that. Such jobs now count. And half of the time the order is that of arrival, so that no address is starved of one thing because it is given another.

**Cost.** A forwarded read has 16 more bytes.

**Tests.** [`h693_old_revisions_keep_a_page_waiting`](../../bug-tests/fixed/h693_old_revisions_keep_a_page_waiting.py), and [`h693_reads_of_the_log_keep_a_page_waiting`](../../bug-tests/fixed/h693_reads_of_the_log_keep_a_page_waiting.py).
