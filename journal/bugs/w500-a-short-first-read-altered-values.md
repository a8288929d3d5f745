# W500: values were stored altered if a connection's first read was short

**Status: fixed.** A test of the client port through a relay that divides TCP found it. It was new in 0.2.

**How it showed.** If the first read of an HTTP/2 connection returned 1 to 13 bytes, binary values on it were acknowledged and stored with some bytes cleared: on 11 or 12
connections of 13. Keys and log records travel the same way. The change came before any checksum, so every member stored it. Other such connections were closed.

**Cause.** Three parsers followed the frames: `CostlyFrames`, the rewriter of [S83](s83-a-table-of-headers-keeps-frames.md), and `h2`. The rewriter was shown a read only once the first
had seen 14 bytes. It was then out of step for good, and rewrote parts of bodies that looked like headers. A client could also do that on purpose, to get its headers past the rewriter.

**Fix.** `api/frames.rs` is the one parser in front of `h2`. It is made only after the whole preface has been read, so it has no count to miss. The filters are functions of one
whole frame of a header, and are shown nothing else. HTTP/1 passes through no filter. That also closes S83 again, and an odd `:authority` is now renamed however the reads divide it.

**Cost.** None. Nothing can tell which stored values were altered.

**Tests.** [`w500_a_short_first_read_alters_values`](../../bug-tests/fixed/w500_a_short_first_read_alters_values.py), with TLS and without, and
`a_body_is_untouched_wherever_two_reads_divide_a_connection`. The first draft of the former passed on 0.2: the stray parser read a length of megabytes, and skipped the value.
[`split_links`](../../crates/lab/tests/faults/split_links.rs) looks for the same kind of fault on both ports of a cluster.
