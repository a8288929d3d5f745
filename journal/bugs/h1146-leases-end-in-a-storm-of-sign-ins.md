# H1146: short leases end in a storm of sign-ins

**Status: open.** It is fixed for clients that wait for their sign-in, or share a few users. A test of etcd's Go client found it. 0.2 has it too.

**How it shows.** 1,000 clients with passwords keep sessions of 5 s on five members, and a follower stops cleanly. In two runs on an overloaded machine, 191 and 143 sessions ended, and
none without passwords. etcd 3.5.1 lost 906, at three times the load.

**Cause.** That client signs in again for each stream, and a member verifies two passwords at a time. Of 400 clients that sign in at once and then renew, 283 lose their
leases, and 309 on 0.2. None does if they skip the sign-in.

**First fix.** While any password waits to be verified, a member remembers the last 256 that matched, each together with its bcrypt hash. So a new password ends that.
It looks there only once the call has a thread, or guesses would become cheap. With one user, on an overloaded machine, 378 of 400 leases ended before, and none after.

**Its cost.** A member's memory has quick hashes of those passwords, until no sign-in waits.

**What that left.** With 400 different users, 378 leases still ended. Each must be verified once. More threads would let a stranger's guesses take more of a shared machine.

**Second fix.** A right password that has waited for over half a second counts like [a waiting renewal](../renewals-under-overload.md): its member tells the leader, who ends leases that much later. Clients may give up and
try again, so the member tells of the whole time for which callers have been giving up, to at most 30 s, if that is longer.
We first counted from when the line formed, and a test of the fix showed that a few clients with a stale password then put off every lease by 30 s. A wrong password tells of nothing. Of 400 leases with different passwords, 329 ended before, and none after.

**Its cost.** A dead holder's lock lasts longer by that wait. A client that counts its lease down by its own clock, as etcd's Go client does, can still give it up.

**What is left.** A storm of clients that give up and try again does not drain. Of 1,000 with a deadline of 5 s, about 150 got in at once, and two or three in the next 40 s. The others' leases then ended.
Each call seems to get its thread just as its caller gives up. It stalled before the second fix too.

**Tried.** A password that had waited for a thread nearly as long as the last caller who gave up stood aside, and the limit of 30 s was lifted. Of 1,000 clients with gRPC, 367 still never got in, and of 600 with JSON, 447. So that was undone.

**Lead.** Nearly all tries were refused with `too many requests`. By reading, a sign-in holds its address's room in the node while it waits for a thread, so most of the line forms before that, where the trial did not look.
It could give that room up meanwhile, and the newest could be served first.

**Tests.** Expected to fail: [`h1146_leases_end_in_a_storm_of_sign_ins`](../../bug-tests/open/h1146_leases_end_in_a_storm_of_sign_ins.py). Of the fixes: `a_crowd_with_one_password_takes_each_thread_once_and_opens_nothing_else`, and `the_leader_is_told_how_long_a_right_password_has_waited_but_not_a_guess`.
