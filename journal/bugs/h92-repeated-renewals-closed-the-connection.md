# H92: with two members down, a client's repeated renewals closed its connection, and it lost its leases

**Status: fixed.** A test of the fixes found it.

**How it showed.** One of etcd's Go clients had 5,000 leases of 30 s, and two followers were killed. The node closed its connection ten times, other calls on it failed, and
4,990 leases expired.

**Cause.** That client sends each unanswered renewal again twice a second. With commits of 2 s that was 10,000 a second, and a stream carries 2,000. The rest piled up unread, until
the HTTP/2 library took so many small frames for an attack.

**Fix.** A stream reads its renewals at once. While over 256 wait to begin, a repeat joins the one for its lease, and gets a copy of that answer. It never joins one that is under
way, whose lease may have been revoked before the repeat was sent.

**Cost.** In such a backlog, answers come in another order than their requests. A stream on which 65,536 different leases wait is still left unread.
No harm from that could be reproduced. 80,000 first renewals were sent at once on one stream, with one of three members down. All were answered, in 43 s, and the connection stayed open.

**Test.** `repeats_join_a_renewal_that_waits_in_a_long_backlog`.
