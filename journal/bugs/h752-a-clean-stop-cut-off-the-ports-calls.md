# H752: a clean stop cut off calls that the port still had

**Status: fixed.** Found by a test with real clients.

**How it showed.** At SIGTERM, over half of 60 sign-ins that waited for their hashing failed, and so did a list that was being read. etcd answered all.

**Cause.** The stop waited for the node's requests. The node knows nothing of a call before it is passed on, or after it has been answered.

**Fix.** The stop also waits until the port's pools hold no unary call, unread answer, RangeStream or backup. Without a leader it waits only for
large answers and backups. A connection in HTTP/2 then stays open until its client closes it, for up to 250 ms: a late acknowledgement
would draw a reset, which drops the bytes that the kernel still has.

**Cost.** A stalled client makes a stop take 6 s. Calls that need longer are still cut off, because the service units allow 10 s for a whole stop.
`caulk dev` now allows as long.

**Tests.** [`h752_a_clean_stop_cuts_off_the_ports_calls`](../../bug-tests/fixed/h752_a_clean_stop_cuts_off_the_ports_calls.py), and
`at_a_clean_stop_a_connection_that_has_sent_all_still_takes_acknowledgements` in `serve.rs`.
