# H2720: a revocation hits the same number of another authority

**Status: fixed.** A test of the fleet's tools found it, at 5d6fa5e9.

**How it shows.** Clients and monitoring have separate authorities, which both number their certificates in order. Revoking a monitor's certificate also locks out the client that has its serial number.

**Cause.** `Revocations::parse` in `tls/revocation.rs` pools the serial numbers of all lists.

**Fix.** If a caller's own authority has a list in the file, only the lists of the authorities in its chain count. Otherwise all do, as before, since a list may have been signed in that
authority's place. So no upgrade admits a certificate that its own authorities have revoked.

The first form went by the chain as the caller showed it. A test of the fix escaped the root's list by showing a shorter one. The authorities above the trusted ones now count too.

**What is left.** A caller whose authority has no list is still refused for another's number. An empty list cures that, and the member's warning asks for one.

**Tests.** [`h2720_a_revocation_hits_the_same_number_of_another_authority`](../../bug-tests/fixed/h2720_a_revocation_hits_the_same_number_of_another_authority.py), and `a_list_revokes_the_numbers_of_its_own_authority_and_of_those_that_have_none`.
