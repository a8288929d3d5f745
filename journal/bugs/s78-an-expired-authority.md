# S78: an authority that had expired was still trusted

**Status: fixed.** A test of the clients found it.

**How it showed.** `--trusted-ca-file` still held an expired authority beside its successor. A certificate for root from the old one, which had not expired itself, signed in and wrote.
etcd refuses it. The peer port and the commands check certificates in the same way.

**Cause.** The TLS library keeps only the name and the key of a trusted authority, and not its dates.

**Fix.** Authorities that have expired are left out (`tls/trust.rs`). Each handshake looks whether one has expired since the file was loaded, also while the files cannot be used. A test of the fix had found that gap. If all have, every certificate is refused, and the log says so.

**Cost.** As in etcd, a cluster whose only authority expires makes no new connection, between members either, until the file is replaced. That needs no restart, and `CaulkCertificateExpires`
warns two weeks ahead. Open connections stay. An authority whose validity has yet to begin is still trusted, where etcd waits for that.

**Test.** `an_authority_that_has_expired_is_trusted_no_longer` in `tls/tests.rs`.
