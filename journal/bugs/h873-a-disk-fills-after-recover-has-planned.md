# H873: a disk fills after `recover` has planned

**Status: open.** The fix of [H95](h95-recover-keeps-more-log-than-fits.md) leaves it, as its author noted.

**How it shows.** A plan keeps the log before a lost entry, and most members then turn out to have no room for it. No write is taken until space is freed, and a second run
with `--accept-few-copies` does not help. Nothing is lost.

**Cause.** Members that lack room count as repairing.

**Tried.** To let the second run through, for H95. Writes resumed in only one of two runs.

**Test,** expected to fail: [`h873_a_disk_fills_after_recover_has_planned`](../../crates/sim/open-bugs/h873_a_disk_fills_after_recover_has_planned).
