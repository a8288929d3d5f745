# H32: Read errors that last over 10 s, and spare a new block, count as damage

**Status: open.**

**How it showed.** Three nodes lost power. One returned, and for 15 s could read no copy of its metadata, while the rest of its disk worked.
It saved over the four intact copies, and the cluster waited for the other two, even after the errors had passed. No write is lost, but if such errors
also hide the end of the log on three nodes, they can end in a report of a loss, as in [H3](h03-passing-read-errors-end-in-a-loss.md).

**Cause.** This is what H3's fix leaves. Such errors look just like bad sectors, which only a write cures, and a node with those must
still be repaired within 30 s. On a file system without direct I/O the new block is read back from the cache, so there any errors that
last 10 s count, unless they fail the write too.

**Fix.** None has been tried. A longer wait only moves the limit. The unreadable files could be kept under other names, but a node that has run
without its records has no rule for taking them back.

**Test.** Script `h32_long_read_errors_in_some_files_destroy_intact_metadata` in `crates/sim/open-bugs`.
