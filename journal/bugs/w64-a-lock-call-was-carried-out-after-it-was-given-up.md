# W64: a Lock or Campaign call was carried out seconds after it had been given up

**Status: fixed.** A test of the clients found it.

**How it showed.** A follower was cut off for 4 s. A client's Lock call there passed its deadline, so it called another member, got the lock, and unlocked. Then
the follower returned, and put the key at the front of the queue. Nobody else got the lock while that client renewed its lease.

**Cause.** A node drops a write that it still holds once it is told that the client has gone. These calls await their first write whatever the client does, in order
to withdraw the key, and so never told it.

**Fix.** They tell it, and still await the outcome. A write that had already been sent can arrive late all the same, as any write can that has timed out.

**Cost.** None.

**Test.** `the_node_is_told_not_to_send_the_write_of_a_call_that_was_given_up`.
