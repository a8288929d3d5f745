# S40: open streams and waiting locks took over 512 MB

**Status: fixed.** The review of bbff0a6 listed it as a suspicion. Who reproduced it was not recorded.

**How it showed.** 32,400 Lock calls were suspected of deposing a leader. In three runs they did not, but it came to hold up to 527 MB. 32,700 watch
streams from one address made a node grow by 592 MB.

**Cause.** Such a call takes up to 20 kB in tasks, channels and HTTP/2's state. One address could have 32,768 streams, and as many locks
besides, since those counted as ordinary calls.

**Fix.** The pool of streams is half as large, and every call that waits for others counts as a stream. The two attacks now take 330 and
366 MB. Waiting locks also no longer keep their own address from unlocking.

**Cost.** One address gets 16,384 streams, locks and campaigns on a node.

**Test.** [`s40_open_streams_take_too_much_memory`](../../bug-tests/fixed/s40_open_streams_take_too_much_memory.py), and
`a_lock_that_waits_counts_as_a_stream_and_leaves_room_to_unlock` in `api/tests.rs`.
