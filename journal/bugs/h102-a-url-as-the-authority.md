# H102: calls with a URL as their `:authority` were reset

**Status: fixed.** A test of the clients found it.

**How it showed.** With etcdctl 3.4.23 and an endpoint that has a scheme, or with `--cluster`, `endpoint status`, `endpoint hashkv` and `defrag` always ended with
`RST_STREAM with error code: PROTOCOL_ERROR`. etcd answers them.

**Cause.** For a call to one member, that client puts the whole URL into `:authority`. etcd never parses the header. Our HTTP/2 library does, and has no setting for that.

**Fix.** The filter that rewrites each header turns `:authority` into a `host` field at its end (`api/pseudo_headers.rs`). The library does not parse that, and the check against DNS rebinding reads both.
The first fix renamed only values that began like a URL, and only as Go sends them. An empty authority, or a socket's path, was still reset.

**Cost.** Each field is parsed once more, and each call has one more entry in its map of headers.

**Test.** `calls_are_answered_whatever_their_authority_is_and_however_it_is_sent` in `api/listener_tests.rs`.
