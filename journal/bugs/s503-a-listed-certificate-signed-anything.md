# S503: any certificate in the trusted file could sign the administrator's

**Status: fixed.** A test of the guards beside a real etcd found it.

**How it showed.** A client's own certificate was listed in `--trusted-ca-file`, and said that it was no authority. Its holder signed `CN=root`, read every key, and passed the guard of `recover`. The peer port did the same.
caulk also took a path beyond a root's `pathlen`, a client under a root for servers, a signer without `keyCertSign`, a root with an unknown critical extension, and one that was not yet valid. etcd refuses all of them.

**Cause.** The TLS library keeps only a trusted certificate's name and key, and ignores the `keyUsage` of the authorities below it. S78 had mended one case of that, expiry, by leaving roots out.

**Fix.** One function judges every signer of a path, the trusted one too, at each handshake (`tls/trust.rs`). It replaces S78's reloading.

**Cost.** A chain's signatures are checked twice, since `rustls` does not show the path that it found. Only a chain that it has accepted is checked again, so a stranger can ask for no more work.
A root of version 3 that lacks `CA:TRUE` no longer works, as it never did in etcd.

**Tests.** [`s503_a_listed_certificate_signs_anything`](../../bug-tests/fixed/s503_a_listed_certificate_signs_anything.py) shows 32 chains to both ports of caulk and of etcd.
`a_listed_certificate_that_is_no_authority_vouches_for_nobody_at_either_end` also has the side that dials.
