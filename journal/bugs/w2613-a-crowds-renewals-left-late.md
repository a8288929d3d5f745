# W2613: a crowd's renewals left late, and rivals got their locks early

**Status: fixed.** A test of crowds of clients found it.

**How it showed.** 12,000 leases were renewed at one moment, over 8,000 connections to one follower, with no fault. By the kernel's times of both packets, rivals got
locks 15 to 132 ms before the time had passed that the holders had just been told.

**Cause.** The port [judges an answer's age](w69-a-sync-held-up-a-time-to-live.md) as its last step. But a stream's task only queued the answer, and the connection's task,
which writes it, then waited for its turn behind thousands of others.

**Fix.** A connection's own task runs its renewals, and a turn in which it has answered a grant or renewal ends with a write to the socket. A fifth of the grace is left for
that turn. Accepting only half of the grace would have been shorter, but the queue has no bound, so a larger crowd would bring the bug back.

**Cost.** An answer that is 200 to 250 ms old takes another renewal. A process that is stopped for over 50 ms between its check and its write still answers late, so only a client that counts from its request is
safe from every pause.

**Test.** `a_time_to_live_is_on_the_socket_in_the_turn_in_which_it_is_judged`.
