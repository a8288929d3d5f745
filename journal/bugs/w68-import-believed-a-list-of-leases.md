# W68: `import` left out keys because their lease was missing from one list

**Status: fixed.** Reading the fix of W57 raised the suspicion.

**How it showed.** etcd was restarted while `import` wrote its file, and lost a short lease but kept its key. `import` said "Wrote", and the key was not in the file. By the code, a proxy
could do the same with a lease that was merely new, or cause a false report of a lost one. That was shown only with a stand-in for the proxy.

**Cause.** The last look at etcd took any lease that was not listed for one that had ended. And etcd lists leases from one member's own state. The linearizable read before
that brings the member up to date only if both calls go to the same one.

**Fix.** The last look checks that such a lease's keys have gone too, as every earlier one does. A list counts only if its header names a member that has just answered a read.

**Cost.** One more read if a lease has ended. Through a proxy a list may be asked for several times, and the command fails after 16.

**Tests.** `an_import_does_not_leave_out_the_keys_of_a_lease_that_etcd_loses_while_it_writes` and `leases_are_not_taken_from_a_lagging_member_behind_a_proxy`.
