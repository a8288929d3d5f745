# S42: a gRPC request swelled when it was decoded

**Status: fixed.** Who found it was not recorded.

**How it showed.** A client with no user sent 80 MemberAdd calls, each with 750,000 empty URLs, to a node that had to wait for its leader. It grew by
1,450 MB. Transactions of 28 kB took 311 MB, where their source had room for 12.

**Cause.** [S9](s09-json-swells.md) was fixed for JSON only. In gRPC just transactions were counted before decoding, and not if their end was
malformed. Every request was charged by its length.

**Fix.** The parts of every unary request are counted first. One that is malformed, or has more than the largest transaction, is refused
undecoded. Any other counts for at least 128 bytes a part. The two attacks now take 11 and 36 MB.

**Cost.** One more pass over each request's fields. Fewer transactions of many tiny steps are under way at once.

**Test.** `a_request_counts_for_what_it_takes_once_decoded` in `api/tests.rs`.
