# W795: revisions repeat until an upgrade is finalized

**Status: fixed.** The fix of [W81](w81-revisions-are-used-again.md) left it, as its author noted.

**How it shows.** A cluster of 0.1 is upgraded, but not finalized. In a blackout every disk drops the last write. The next write gets the
same revision.

**Cause.** A gap in the revisions is a kind of entry that version 1 lacks.

**Fix.** [Versions 1 and 2 no longer run](../one-protocol.md). The first entry of the first leader after a migration is at version 3, and so opens a gap if one is due.

**Test.** The scripts in `crates/sim/scripts/revisions`.
