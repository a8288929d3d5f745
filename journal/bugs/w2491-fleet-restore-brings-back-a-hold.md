# W2491: `fleet restore` brought back the lease of a hold

**Status: fixed.** A test of the backup tools found it.

**How it showed.** A machine was held at the restored moment. The new cluster had a lease that no client had granted.

**Cause.** Members leave out only the holds of their own addresses, and a fleet's restore gives them new ports.

**Fix.** The holds of every address that the lock or the backups know are left out when the backup is staged.

**Cost.** None is known.

**Test.** `without_a_lock_the_members_are_looked_for_where_their_backups_say_and_no_hold_comes_back`.
