# H188: lists that began together each read the same log

**Status: fixed.** The test of [H187](h187-old-pages-were-slow.md) found it, on a machine with a slow disk. No release has it.

**How it showed.** Eight lists at old revisions got 3.5 pages a second, and each page read 38 MB. With a quick disk, the many cheap pages that follow hid that in the average.

**Cause.** A stretch's links were shared only once they had been read. Eight first pages want the same stretches in the same order, so they stayed in step, and each read every one.

**Fix.** The first job claims the stretch, and the others wait for it. First pages went from 46.5 MB each to 8.9.

**Test.** `lists_that_begin_together_share_their_reads_of_the_log` in `crates/lab/tests/drills.rs` counts first pages alone.
