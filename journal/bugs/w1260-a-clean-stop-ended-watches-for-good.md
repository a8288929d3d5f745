# W1260: a clean stop ended watches for good

**Status: fixed.** A test of real clients found it.

**How it showed.** A member got SIGTERM. etcd's Go client 3.5.1 gave up its watches there. Through etcd's grpc-proxy, watchers got no more events, and no error.

**Cause.** The member sent GOAWAY, and exited with its streams open. That client takes a connection that breaks after GOAWAY for `UNKNOWN`, which it does not retry.

**Fix.** As [its last step](w1300-a-clean-stop-ended-streams-before-its-waits.md), a stop ends each stream with `UNAVAILABLE`, as it ends waiting locks. It then waits for those last bytes, as before.
Streams of HTTP/1.1 still end with their connection, since that has no GOAWAY.

**Cost.** Each stream waits for one more signal. A client that reads over 250 ms late still finds its connection broken, as in [H1063](h1063-a-late-client-loses-a-call-at-a-clean-stop.md).

**Test.** `a_clean_stop_ends_each_stream_with_a_code_that_sends_its_client_elsewhere`. With the real client and proxy, no event was missed in 12 restarts.
