# L44: `recover` dropped the intact records before a lost entry

**Status: fixed.** Found by a test of the operator's tools.

**How it showed.** One entry was lost on every disk, and `caulk recover` went on from a state in memory or a checkpoint that was past it. Keys and leases
lost nothing. But the log was trimmed up to that entry, so the log service's records before it could no longer be read, and their receipts were `trimmed`.

**Cause.** A node served only with a log that was unbroken from the trim point on.

**Fix.** A forced recovery leaves the trim point where it is, and lists the entries that are gone as its *gaps*. Every member of the era has that list in its
metadata. A gap is no hole, a survey's chain leads across it, and only a checkpoint from after the last gap can rebuild the state. The entries between the gaps are
repaired, scrubbed and trimmed like any others. A member that brings a gap's entries later sets them aside, so that all read the same records.

A page of the log ends at a gap. The next one names it in `lost`, which `caulk log` prints as a warning, and goes on after it. A receipt from a gap is contradicted.
`--accept-loss` stops if more would be unreadable than the last plan showed.

A filler entry in the gap's place was weighed, and not built. It would need the id of an entry whose bytes it lacks, so a peer with the real entries and one with the filler
would offer different bytes under one name. And a gap can span many segments and leaderships.

**Cost.** The metadata, answers to surveys and pages of the log have a field more each. The older log must be fetched by a member that lacks it before it votes, and if more damage
is found there on every disk, that is a new loss. Giving up that log used to make room for the checkpoint on a full disk, so `--accept-few-copies` still does it, and the plan says so.
Where nothing showed that the older log led to the state that is kept, it was given up too: that is [L54](l54-records-before-an-unnamed-leader.md).
At first it did not check that the older log fits, which was [H95](h95-recover-keeps-more-log-than-fits.md).

**Tests.** Scripts `forced_recovery/records_before_a_lost_entry_are_kept`, `forced_recovery/a_gap_is_given_up_for_good`,
`forced_recovery/few_copies_give_up_the_log_before_a_gap` and `forced_recovery/more_is_unreadable_than_was_shown`. The simulator fails a plan that
makes an intact entry unreadable. Planted bug `recovery-drops-the-log-before-a-gap`.
