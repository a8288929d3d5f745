# H424: a node that could not start a thread aborted

**Status: fixed.** Found by a test under stress.

**How it showed.** A neighbour used up the limit on tasks. The leader aborted at its first large batch, and its successor as it replayed.

**Cause.** The thread for batches, those that load a state or a backup, and tokio's empty pool were all started on demand, by calls that panic.

**Fix.** The thread for batches starts with the node. Loading makes do with the thread that it has. The pool always keeps a thread, so its tasks queue. Reading or writing a backup returns the error.

**Cost.** About three more sleeping threads in each node. Jobs are slow while the shortage lasts.

**Test.** `bug-tests/fixed/h424_a_node_that_gets_no_thread_aborts.py`.
