# S17: unfinished handshakes take too much memory

**Status: fixed.** Found by the review of bbff0a6.

**How it showed.** A stranger opened 9,900 connections to a TLS client port, and sent most of a ClientHello of 64 KiB on each.
The node grew by 743 MB.

**Cause.** The TLS library buffers a message until it is whole, and no pool was charged for that.

**Fix.** Handshakes are a pool of 2,048, of which one source gets half. A connection takes its place once it has sent a byte, and
otherwise waits, unread. The peer port already allowed only 128.

**Cost.** A client that shares an address with such an attacker can wait until its handshake's deadline.

**Test.** `a_strangers_unfinished_handshakes_take_little_memory_and_keep_nobody_out`, in `crates/lab/tests/operator/tls.rs`.
