# S2742: a password in a peer's URL is logged

**Status: open.** A test of the fix of [S2612](s2612-a-refused-request-logged-its-password.md) found it. No fix has been tried.

**How it shows.** MemberAdd is given a URL such as `http://user:password@host:2380`. It is refused, and the audit line quotes the URL whole. caulk has no use for a password there, so it takes a client's slip.

**What helps.** Put no password into a peer's URL.

**Cause.** The audit line shows the request's `peerURLs` as they came.

**Lead.** Leave out the part of a URL before `@`.

**Test,** expected to fail: [`s2742_a_password_in_a_peer_url_is_logged`](../../bug-tests/open/s2742_a_password_in_a_peer_url_is_logged.py).
