# S15: a JSON watcher stalled its node

**Status: fixed.** Found by the review of bbff0a6.

**How it showed.** An ordinary client watched a prefix through the JSON gateway, and a million keys under it were deleted. The
node sent no heartbeat for 3 s, so the leader was deposed, and it grew by 1.5 GB.

**Cause.** A stream's messages were turned into JSON on the node's thread, and each was first decoded whole by its descriptor.

**Fix.** Streams and single answers now share one translation, which moves to another thread from 64 KiB up. A large message is
only taken apart, and each message within it is translated by itself (`transport/to_json.rs`). That covers large lists too.

A watch's events are also encoded straight from those of the node, which all their watchers share. Copied into etcd's types first, a
million of them made the node grow by 518 MB for one watcher and 925 MB for four. That is now 358 and 475 MB. It still grows with the
deletion, which is [S35](s35-the-events-of-a-huge-deletion.md).

**Cost.** In a large answer, the fields that are messages come before the others.

**Test.** `a_large_message_of_a_json_stream_is_translated_on_another_thread` in `api/tests.rs`, and the test in
`transport/to_json.rs`. The test in `services/watch.rs` checks that events are shared.
