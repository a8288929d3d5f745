# H102: calls with a URL as their `:authority` were reset

**Status: fixed.** A tester of the clients found it.

**How it showed.** With etcdctl 3.4.23 and an endpoint that has a scheme, or with `--cluster`, `endpoint status`, `endpoint hashkv` and `defrag` always ended with
`RST_STREAM with error code: PROTOCOL_ERROR`. etcd answers them.

**Cause.** For a call to one member, that client puts the whole URL into `:authority`. etcd never parses the header. Our HTTP/2 library does, and has no setting for that.

**Fix.** Before the library sees a block of headers, an authority that begins with `http:/`, `https:/` or `#` is renamed to `user-agent`, by changing one byte
(`api/odd_authority.rs`). The names are equally long, so HPACK's tables stay in step. The library would refuse every such value, so no call that worked before is changed.
`#` is there for `#initially=[...]`, which etcd's Go client 3.5.0 is said to send. That client was not run.

**Cost.** The first few fields of each call are looked at twice. It is no general cure, which would take a patched library or a second decoder of HPACK. Any other malformed
authority, such as an empty one, is still reset. So is one of these that is not sent as Go sends it, after the other pseudo-headers and for the table. A frame that two reads divide was missed too, until frames of headers came to be read whole.

**Tests.** `calls_with_a_url_for_their_authority_are_answered` in `api/listener_tests.rs`, and `only_an_authority_that_would_be_refused_is_renamed`.
