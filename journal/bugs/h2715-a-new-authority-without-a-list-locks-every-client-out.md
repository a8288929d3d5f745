# H2715: a new authority without a list locks every client out

**Status: fixed.** A test of the fleet's tools found it, at 5d6fa5e9.

**How it shows.** A fleet with `client-crl-file` replaces its authority, and the file has only the old authority's list. `fleet status` exits with 0 after each step but the last. Once the old authority is no longer trusted,
no member takes any new client, the fleet's commands included, and `caulk_certificate_unusable` stays 0.

**Cause.** `Revocations::check_issuers` in `tls/revocation.rs` refuses each caller, and sets no `failure`, which is all that `Tls::trouble` reads.

**Fix.** A member warns as soon as it trusts an authority that has no list while another has one, which is two steps before the harm. Once the file has shut out a caller
that nobody revoked, `caulk_certificate_unusable` is 1 until the file or the authorities change.

The first form stayed at 1 after a single call from a retired authority's client, as a test of the fix showed. It is now a trouble only while the file has let nobody in.

**What was not chosen.** Admitting those callers. A file without a list from any trusted authority may be the wrong file, and the manual promises a refusal then. A node could remember that it
accepted this same file a moment ago, but the clients would then be locked out at some later restart, far from the cause.

**Tests.** [`h2715_a_new_authority_without_a_list_locks_every_client_out`](../../bug-tests/fixed/h2715_a_new_authority_without_a_list_locks_every_client_out.py), and `a_file_that_shuts_a_good_caller_out_is_a_trouble_until_it_changes`.
