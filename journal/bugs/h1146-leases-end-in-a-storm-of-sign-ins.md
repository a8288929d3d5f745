# H1146: short leases end in a storm of sign-ins

**Status: open.** It is fixed for clients that share a few users. A test of etcd's Go client found it. 0.2 has it too.

**How it shows.** 1,000 clients with passwords keep sessions of 5 s on five members, and a follower stops cleanly. In two runs on an overloaded machine, 191 and 143 sessions ended, and
none without passwords. etcd 3.5.1 lost 906, at three times the load.

**For an operator.** Short leases end when hundreds of different users sign in again at once, as after their member stops.
What helps: Longer leases, or certificates in place of passwords.

**Cause.** That client signs in again for each stream, and a member verifies two passwords at a time. Of 400 clients that sign in at once and then renew, 283 lose their
leases, and 309 on 0.2. None does if they skip the sign-in.

**Fix.** While any password waits to be verified, a member remembers the last 256 that matched, each together with its bcrypt hash. So a new password ends that.
It looks there only once the call has a thread, or guesses would become cheap. With one user, on an overloaded machine, 378 of 400 leases ended before, and none after.

**Cost.** A member's memory has quick hashes of those passwords, until no sign-in waits.

**What is left.** With 400 different users, 378 leases still ended. Each must be verified once. More threads would let a stranger's guesses take more of a shared machine.

**Tests.** Of the fix: `a_crowd_with_one_password_takes_each_thread_once_and_opens_nothing_else`. Expected to fail:
[`h1146_leases_end_in_a_storm_of_sign_ins`](../../bug-tests/open/h1146_leases_end_in_a_storm_of_sign_ins.py).
