# H185: concurrent lists were computed and then dropped

**Status: fixed.** It was found by measuring large states beside etcd. Release 0.1 has it too.

**How it showed.** Clients at one address listed 20 MB each, at once, and read as fast as they could. 90 of 150 lists failed with "the answer was
dropped". etcd answered all. Transactions that only read failed alike, as "request timed out".

**Cause.** An address may have 192 MiB of [lists unread](../unread-answers.md). A node makes answers faster than a socket takes them, so honest clients met a limit
that was meant for those who do not read.

**Fix.** The answer is still dropped, but the call stays. It waits in its address's line for room of that size, and reads again.
That goes for every call that only reads. Connections take turns in the line, and one that reads may pass one that does not. A list that goes out as JSON
now counts for both its forms: otherwise thirty of them took a node to within 4 MB of the 512 that clients may cost it.

**Cost.** A read that has waited is computed twice. A client that does not read is refused after 7 s, and not at once. So was one that read slowly ([H1062](h1062-lists-were-refused-behind-others-that-were-being-read.md)).
The answer to a write cannot be made again, and is dropped as before, if its address is over its stated share of unread answers.

**Tests.** [`h185_concurrent_lists_are_dropped`](../../bug-tests/fixed/h185_concurrent_lists_are_dropped.py), and those of the line in `api/transport/client.rs`.
