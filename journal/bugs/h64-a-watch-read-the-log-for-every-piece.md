# H64: a watch of a large past deletion read the whole log for every piece

**Status: fixed.** A test of the fix of [S48](s48-a-watch-of-one-past-deletion.md), which brought it, found it.

**How it showed.** 500,000 keys with random names were deleted by one request. A watch with `prev_kv` that read this from the log took 59 s, and
read 38 GB. With a million it took 94 s. The other watches of its stream waited meanwhile.

**Cause.** The previous versions were read for each piece of 256 KiB. Unless the keys were written in order, those of every piece lie all over the log.

**Fix.** They are read for 16 MiB at a time. The 500,000 keys now take 9 s on a busy machine, and 2 GB of reading.

**Cost.** Such a stream holds 16 MiB while its client reads, which counts among its address's unread answers. The work still grows with the square of the
deletion's size.

**Test.** [`h64_a_watch_reads_the_log_again_for_every_piece`](../../bug-tests/fixed/h64_a_watch_reads_the_log_again_for_every_piece.py).
