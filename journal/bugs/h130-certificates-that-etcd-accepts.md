# H130: no cluster formed with certificates that etcd accepts

**Status: fixed.** A review of 778d5a8a found it.

**How it showed.** Members refused each other if their authority had signed with ECDSA and SHA-512, or the name was `*.caulk`. With an EC key
that lacked its public half they did not start.

**Cause.** *ring* and webpki accept less than Go does, and no node checked its own certificate as its peers would.

**Fix.** RustCrypto's curves supply what *ring* lacks, P-521 included. A wildcard may stand before a single label. A certificate that is itself in
the trusted file is accepted although it is marked as an authority's. A member checks its own at the start, as a server's and as a client's. It only
warns, since after a power loss its clock may be unset.

aws-lc has these algorithms too, but would replace the cryptography under every connection, and add a large build in C. It was not tried.

**Cost.** Three crates and what they need. The usual keys still go through *ring*. [Three kinds](../../docs/operating/deploying.md#tls) stay refused, with advice.

**Test.** `crates/lab/tests/operator/old_certificates.rs`.
