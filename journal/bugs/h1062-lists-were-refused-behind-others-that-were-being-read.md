# H1062: lists were refused behind others that were being read

**Status: fixed.** The fix of [H185](h185-concurrent-lists-were-dropped.md) left it, as its author noted.

**How it showed.** One connection asked for twelve lists of 20 MB, and read at 16 MB/s. One was refused.

**Cause.** A read waits for room while its line moves, which it did only when an answer had left whole. HTTP/2 sends answers side by side, so none did for 7 s.

**Fix.** An address's lines also move with each MiB that leaves on a connection with over 4 MiB of answers unread.

**Cost.** Behind a neighbour that takes only a little over 150 kB/s, a read waits until its own deadline, and is not refused after 7 s.

**Test.** [`h1062_lists_are_refused_behind_others_that_are_being_read`](../../bug-tests/fixed/h1062_lists_are_refused_behind_others_that_are_being_read.py).
