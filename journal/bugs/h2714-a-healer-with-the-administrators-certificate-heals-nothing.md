# H2714: a healer with the administrator's certificate heals nothing

**Status: fixed.** A test of the fleet's tools found it, at 5d6fa5e9.

**How it showed.** Authentication is on, and the healer has `CAULK_CERT` and `CAULK_KEY`. If the spare's machine has a member of another cluster, every round ends with "does not say whether M is held: user name is empty".
Nothing shows this until a machine has died.

**Cause.** `check_free` in `apply/destination.rs` reads holds by `LeaseTimeToLive`, which needs a user, and a fleet does not set `client-cert-auth`.

**Fix.** The administrator's certificate may ask how long a lease has left, as any user may. It cannot list the lease's keys. `fleet status` now shows holds with that certificate too.

**What was not chosen.** `/status` has neither the time left nor the holds of machines that have no member.

**Cost.** The members must run 0.5.

**Test.** [`h2714_a_healer_with_the_administrators_certificate_heals_nothing`](../../bug-tests/fixed/h2714_a_healer_with_the_administrators_certificate_heals_nothing.py).
