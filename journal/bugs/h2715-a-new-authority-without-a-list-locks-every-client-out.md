# H2715: a new authority without a list locks every client out

**Status: open.** A test of the fleet's tools found it, at 5d6fa5e9. No fix has been tried.

**How it shows.** A fleet with `client-crl-file` replaces its authority, and the file has only the old authority's list. `fleet status` exits with 0 after each step but the last. Once the old authority is no longer trusted,
no member takes any new client, the fleet's commands included, and `caulk_certificate_unusable` stays 0.

**What helps.** Add the new authority's list to the file when you begin to trust it, as [the runbook](../../docs/operating/fleet-runbook.md#a-new-authority) now says.

**Cause,** by reading. `Revocations::check_issuers` in `tls/revocation.rs` refuses each caller, and sets no `failure`, which is all that `Tls::trouble` reads.

**Lead.** Warn while a trusted authority has no list, and set the metric once callers are refused.

**Test,** expected to fail: [`h2715_a_new_authority_without_a_list_locks_every_client_out`](../../bug-tests/open/h2715_a_new_authority_without_a_list_locks_every_client_out.py).
