# H566: a full quota blocks holds and drains

**Status: fixed.** Found by a test of the fleet's tools.

**How it shows.** While a cluster's quota is full, `caulk fleet hold` refuses each of its machines, and no drain can
move it. That blocks the restarts that would raise the quota.

**Cause.** A hold is a lease, and a full quota refuses every `LeaseGrant`.

**Fix.** The leader knows the ids of its members' and keepers' holds (`changes_a_hold`), and lets them pass the quota. There are at most
three for each.

**Test.** [`h566_a_full_quota_blocks_holds_and_drains.py`](../../bug-tests/fixed/h566_a_full_quota_blocks_holds_and_drains.py).
