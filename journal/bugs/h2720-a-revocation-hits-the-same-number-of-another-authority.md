# H2720: a revocation hits the same number of another authority

**Status: open.** A test of the fleet's tools found it, at 5d6fa5e9. No fix has been tried.

**How it shows.** Clients and monitoring have separate authorities, which both number their certificates in order. Revoking a monitor's certificate also locks out the client that has its serial number.

**What helps.** Use random serial numbers.

**Cause,** by reading. `Revocations::parse` in `tls/revocation.rs` pools the serial numbers of all lists.

**Lead.** Compare the issuer too.

**Test,** expected to fail: [`h2720_a_revocation_hits_the_same_number_of_another_authority`](../../bug-tests/open/h2720_a_revocation_hits_the_same_number_of_another_authority.py).
