# H2714: a healer with the administrator's certificate heals nothing

**Status: open.** A test of the fleet's tools found it, at 5d6fa5e9. No fix has been tried.

**How it shows.** Authentication is on, and the healer has `CAULK_CERT` and `CAULK_KEY`. If the spare's machine has a member of another cluster, every round ends with "does not say whether M is held: user name is empty".
Nothing shows this until a machine has died.

**What helps.** Give the healer `CAULK_USER`.

**Cause,** by reading. `check_free` in `apply/destination.rs` reads holds by `LeaseTimeToLive`, which needs a user, and a fleet does not set `client-cert-auth`.

**Lead.** Read the holds from `/status`, or let that certificate read a hold's lease.

**Test,** expected to fail: [`h2714_a_healer_with_the_administrators_certificate_heals_nothing`](../../bug-tests/open/h2714_a_healer_with_the_administrators_certificate_heals_nothing.py).
