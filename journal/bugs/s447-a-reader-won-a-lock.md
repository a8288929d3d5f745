# S447: a waiter won a lock after its user lost the right to write

**Status: fixed.** A test of the permissions found it.

**How it showed.** A waiter's permission is cut to reading. It went on waiting, was given the lock, and could not unlock.

**Cause.** Only joining the queue writes. The wait is a watch, which was checked for reading alone.

**Fix.** That watch also names the waiter's own key, and lasts only while its user may write that. The node then withdraws the key.

**Cost.** One more search for each waiter when the users change.

**Tests.** `not_by_waiting_for_a_lock_with_only_the_right_to_read_left`.
