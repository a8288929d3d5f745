# S2742: a password in a peer's URL is logged

**Status: fixed.** A test of the fix of [S2612](s2612-a-refused-request-logged-its-password.md) found it.

**How it shows.** MemberAdd is given a URL such as `http://user:password@host:2380`. It is refused, and the audit line quotes the URL whole. caulk has no use for a password there, so it takes a client's slip.

**Cause.** The audit line shows the request's `peerURLs` as they came.

**Fix.** The audit lines of MemberAdd, MemberUpdate and KeeperAdd quote a URL only if it parses as a peer's, which one with a password never does. A keeper's name, which may be its URL, is quoted from the last `@` on.

**Tests.** [`s2742_a_password_in_a_peer_url_is_logged`](../../bug-tests/fixed/s2742_a_password_in_a_peer_url_is_logged.py).
