# W2702: the C++ library's blocking watch missed past events

**Status: fixed.** A test of clients and their libraries found it, at 5d6fa5e9. 0.3 has it too.

**How it showed.** With etcd-cpp-apiv3 0.15.4, `watch(key, revision)` returned at once, as a success with no events, for a revision that has some. etcd and caulk 0.2 return them.

**Cause.** The library takes a confirmation whose revision is below the start for a watch of the future. The fix of [W441](w441-a-confirmation-made-a-client-skip-events.md) confirmed every watch of the past so,
because other clients resume after the revision of any message.

**Fix.** A client whose user agent is gRPC's C++, and which does not ask for progress, is confirmed with the store's revision, as by etcd. [No one revision suits all clients](../quiet-watches.md#the-confirmation).

etcd's grpc-proxy hides the user agent, and passes the confirmation on. It asks with Go's library, for progress and previous values, so a watch that is asked for in that way is confirmed as by etcd too.

**Cost.** Such a client must not resume after a confirmation. Neither library does. npm's does, so behind the proxy it can miss events if it loses the proxy between the confirmation and the first events, as it can with etcd.
No confirmation suits both of the proxy's clients, and the one for C++ failed every time.

**Tests.** `a_client_that_compares_the_confirmation_with_its_start_is_told_the_stores_revision`, and [`w2702_a_watch_of_the_past_is_confirmed_below_its_start`](../../bug-tests/fixed/w2702_a_watch_of_the_past_is_confirmed_below_its_start.py).
They check the confirmation's header. The library itself [was run once](../quiet-watches.md#with-the-real-libraries).
