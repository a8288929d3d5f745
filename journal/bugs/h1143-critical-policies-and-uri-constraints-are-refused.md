# H1143: critical policies and constraints on URIs are refused

**Status: open.** A test of real clients beside etcd found it. 0.2 has it too.

**How it shows.** The handshake fails if a certificate below the trusted one marks `certificatePolicies` as critical. It also fails for a certificate with a URI, such as a SPIFFE
name, if an authority has name constraints on URIs. etcd accepts both.

**For an operator.** Certificates with critical policies, or under name constraints on URIs, are refused.
What helps: Reissue them as the log says.

**Cause.** rustls-webpki 0.103 does not parse a certificate with a critical extension that it does not know, and takes every URI to break such a constraint.

**Tried.** Its source has a hook for extended key usages, which [H1142](h1142-certificates-that-etcd-takes-were-refused-or-nameless.md) uses, and none for these. A path reaches our own check only after both
have passed. To overlook the error would also overlook the constraints on DNS names, and to strip the extension breaks the signature. What is left is a path builder of our own, in which a mistake
admits strangers. That was not built. The log now says what to reissue.

**Test,** expected to fail: [`h1143_critical_policies_and_uri_constraints_are_refused`](../../bug-tests/open/h1143_critical_policies_and_uri_constraints_are_refused.py).
