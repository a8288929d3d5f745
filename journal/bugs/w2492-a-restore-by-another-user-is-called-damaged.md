# W2492: a restore by another user was called damaged

**Status: fixed.** A test of the operator's tools found it.

**How it showed.** After `sudo caulk restore`, the member waited for ever, and advised another restore.

**Cause.** Every error in reading the note counted as damage.

**Fix.** The member exits, and names the file that it may not read.

**Cost.** None.

**Test.** [`w2492_a_restore_by_another_user_is_called_damaged`](../../bug-tests/fixed/w2492_a_restore_by_another_user_is_called_damaged.py).
