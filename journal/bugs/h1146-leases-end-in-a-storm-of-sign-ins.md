# H1146: short leases end in a storm of sign-ins

**Status: open.** A test of etcd's Go client found it. 0.2 has it too.

**How it shows.** 1,000 clients with passwords keep sessions of 5 s on five members, and a follower stops cleanly. In two runs on an overloaded machine, 191 and 143 sessions ended, and
none without passwords. etcd 3.5.1 lost 906, at three times the load.

**Cause.** That client signs in again for each stream, and a member verifies two passwords at a time. Of 400 clients that sign in at once and then renew, 283 lose their
leases, and 309 on 0.2. None does if they skip the sign-in.

**Leads.** Neither was built. More threads would let a stranger's guesses take more of a shared machine. A member could remember verified passwords, but that puts quick hashes of
them in memory. It must then look there only once it has a thread, or guesses would become cheap.

**Test,** expected to fail: [`h1146_leases_end_in_a_storm_of_sign_ins`](../../bug-tests/open/h1146_leases_end_in_a_storm_of_sign_ins.py).
