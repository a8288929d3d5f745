# S41: an unread stream stopped everybody's large answers

**Status: fixed.** Who found it was not recorded.

**How it showed.** A client with 1,000 unread watches was sent one event of 1.2 MB. After that, another address's read of a large value was not answered.

**Cause.** Large messages are encoded on one of four threads, and a stream waited for its turn inside its own future. That is polled only while
its source has room. So it was given a permit, and never used it. The permits for watch requests could be kept in the same way, and
the state for a backup could wait for its stream before [S36](s36-unread-backups.md)'s pool had counted it.

**Fix.** A stream's future waits for nothing that sources share: a task of its own does. A message is charged before it is translated,
and a backup as soon as the node has answered.

**Cost.** One more task for each large message.

**Test.** `work_that_nobody_comes_back_for_keeps_no_thread_from_others` in `transport/call.rs`, and in `api/tests.rs`
`streams_that_are_not_read_keep_no_room_from_the_watches_of_others` and `a_backup_counts_even_before_its_stream_has_come_for_it`.
