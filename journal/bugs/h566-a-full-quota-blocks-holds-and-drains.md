# H566: a full quota blocks holds and drains

**Status: open.** Found by a test of the fleet's tools.

**How it shows.** While a cluster's quota is full, `caulk fleet hold` refuses each of its machines, and no drain can
move it. That blocks the restarts that would raise the quota.

**Cause.** A hold is a lease, and a full quota refuses every `LeaseGrant`.

**Lead.** Exempt the ids of `hold_leases`.

**Test,** expected to fail: [`h566_a_full_quota_blocks_holds_and_drains.py`](../../bug-tests/open/h566_a_full_quota_blocks_holds_and_drains.py).
