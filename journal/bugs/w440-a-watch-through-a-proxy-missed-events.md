# W440: a watch through etcd's proxy missed events in silence

**Status: fixed.** A test with etcd's own clients found it.

**How it showed.** 100 values of 30 kB are written under a prefix that one client watches through `etcd grpc-proxy`. A second client watches
it from the first of them. It got 35, and no error.

**Cause.** A backlog is cut into messages, and each had the store's revision in its header. The proxy takes that to mean that the watch has had
everything up to there, and merges it into the live one. The server also raised headers as it joined a stream's messages.

**Fix.** Every message about a watch has that watch's position, from `position` in `kv/watch/news.rs`. [The decision](../watch-headers.md) has the options.

**Cost.** Headers of different watches on one stream may go back. The confirmation of a watch of the past no longer tells the current revision.

**Tests.** The simulator's watchers, and the store's random ones, check that resuming after any header misses nothing. Also
`news_of_a_watch_that_is_behind_never_says_that_it_has_got_further`, and the planted bugs `header-is-the-stores-revision` and `header-passes-a-slow-watcher`.
