# S568: a user with no role holds members

**Status: open.** Found by a test of the ports' guards.

**How it shows.** Any user, even one with no permission, can put members under a maintenance hold for years. That
silences their alerts.

**Cause.** A hold is a lease whose id is a hash of a public address. `is_held` goes by the id alone, and any user
may grant any id.

**Lead.** Let only root grant the ids of `hold_leases`.

**Test,** expected to fail: [`s568_a_user_with_no_role_holds_members.py`](../../bug-tests/open/s568_a_user_with_no_role_holds_members.py).
