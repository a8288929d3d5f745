# W2702: the C++ library's blocking watch misses past events

**Status: open.** A test of clients and their libraries found it, at 5d6fa5e9. 0.3 has it too. No fix has been tried.

**How it shows.** With etcd-cpp-apiv3 0.15.4, `watch(key, revision)` returns at once, as a success with no events, for a revision that has some. A program that goes on from there misses them in silence.
etcd and caulk 0.2 return them.

**What helps.** Do not use that call with a past revision.

**Cause,** by reading. The library takes a confirmation whose revision is below the start for a watch of the future. `position` in `kv/src/watch/news.rs` confirms every watch of the past so,
because other clients resume after the revision of any message.

**Lead.** Give the store's revision to clients whose user agent is gRPC's C++.

**Test,** expected to fail: [`w2702_a_watch_of_the_past_is_confirmed_below_its_start`](../../bug-tests/open/w2702_a_watch_of_the_past_is_confirmed_below_its_start.py).
It checks the confirmation's header, and does not run the library.
