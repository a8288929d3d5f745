# S2: a revoked certificate goes on working

**Status: fixed.** Found by the review of bbff0a6.

**How it showed.** An operator revoked a certificate with `openssl ca -gencrl`, which writes a list of version 1. The
certificate still opened connections, and the node refused its next start. A list that was garbled, missing or another
authority's revoked nothing either. And a good list left the certificate its open connections.

**Cause.** The list was loaded with the certificate and key, and any error kept all the old files. The TLS library reads
only version 2, and passes over a list that it cannot match with an authority. Nothing looked at the list after a handshake.

**Fix.** `tls/revocation.rs` reads the list by itself, and compares serial numbers. Any fault in the file refuses the
handshake, with the reason, and never stops a start. Each stream breaks when its chain comes to be listed.

**Cost.** A bad file keeps out every new connection until it is mended. A serial number that one authority revokes is refused
from all, as in etcd.

**Test.** The four tests of lists and revocations in `crates/server/src/tls/tests.rs`.
