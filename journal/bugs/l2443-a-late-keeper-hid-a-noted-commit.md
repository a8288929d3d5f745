# L2443: a late keeper hid a commit that it had only a note of

**Status: fixed.** A test of keepers and blackouts on real processes found it, at 5d6fa5e9.

**How it showed.** Three voters dropped a write of their last 100 ms. Their keeper had kept its power, but they reached it only after 15 s. The loss was never reported.

**Cause.** The note of a commit moved only the keeper's end. A new leader was shown the commit that had been saved, and its own entries then raised the end over the evidence.

**Fix.** The keeper remembers the newest noted commit. That becomes its commit when another leader reaches it, when the link to its leader breaks, and when it stops.

**Cost.** One more sync after a leader is lost.

**Test.** The script `l2443_a_late_keeper_shows_a_commit_that_it_had_only_a_note_of`, the model's `commit_notes.rs`, and the planted bug `a-keeper-hides-a-noted-commit`.
