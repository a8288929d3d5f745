# W58: the answer to a renewal went stale behind another

**Status: fixed.** Suspected in a review of the fix of [W43](w43-a-paused-leader-promises-time-that-is-gone.md), and then staged on real processes.

**How it showed.** While commits took W, two leases were renewed a second apart on one stream. The member was paused as the first answer came, and so sent that
renewal again. The second answer was held back for 1.9 s, and then promised 10 s. Its lease ended after 8.8 s.

**Cause.** A stream was answered strictly in order, and an answer's age is judged before it joins that queue.

**Fix.** An answer waits for the one before it for at most 50 ms. An error, which ends the stream, still waits for as long as that one takes.

**Cost.** Unlike etcd's, the answers on a stream can be out of order when one is slow. Each names its lease. The 50 ms are not part of the age
that is judged: like the way to the client, they come after it.

**Test.** `an_answer_does_not_go_stale_behind_a_slow_one` and `other_answers_keep_their_order`.
