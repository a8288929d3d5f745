# W1113: a restore brings back a keeper's hold

**Status: open.** A test of the fix of [W966](w966-a-restore-brings-back-a-hold.md) found it.

**How it shows.** A backup that was taken while a keeper was held is restored. A keeper that is then added at the same address is held
again.

**Cause.** A hold's id is a hash of an address, and a restore knows only the addresses of the new members.

**Lead.** An addition could end the newcomer's holds, as it does with users on. That has not been tried.

**Test,** expected to fail:
[`w1113_a_restore_brings_back_a_keepers_hold.py`](../../bug-tests/open/w1113_a_restore_brings_back_a_keepers_hold.py).
