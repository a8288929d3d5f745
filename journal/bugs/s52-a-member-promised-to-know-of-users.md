# S52: a member said that it knew of authentication, and could not record it

**Status: fixed.**

**How it showed.** In an attack on the fix of [S50](s50-a-stranger-takes-one-node.md). One member's file system could make no more files, and `auth enable`
succeeded. After a power loss that member took the steps of `caulk recover` from anybody.

**Cause.** A node's stamps said that it knew as soon as it had heard. The file that records this was made afterwards, and a full disk was no error there.

**Fix.** A stamp says so only once that file is on the disk. The leader counts nobody's time until it has the file itself.

**Cost.** While a member cannot make that file, `auth enable` times out, and does not name it. Nor does that member tell a wiped peer what it has heard.

**Tests.** [`s52_a_member_forgets_that_it_knew_of_authentication.py`](../../bug-tests/fixed/s52_a_member_forgets_that_it_knew_of_authentication.py), and for the leader's own record
[`a_leader_enables_authentication_only_once_its_own_record_has_aged`](../../crates/sim/scripts/members/a_leader_enables_authentication_only_once_its_own_record_has_aged).
