# H895: damage that could not be saved hid a loss

**Status: fixed.** It was the cost of the fix of [W75](w75-found-damage-was-forgotten.md), as its author noted.

**How it showed.** Every copy of an entry was damaged, and one node's disk was read-only or full. The others waited for it, and reported no loss.

**Cause.** Such a node fell silent once it knew of damage. If it had answered, it would have said that it was repairing, for which a report waits too.

**Fix.** It reads the place again, and goes on answering without those entries. It never says that it is repairing. If a read has failed it still
falls silent: that may pass, and it takes no second look.

**Cost.** A loss that is not certain can be reported although mending that disk would have ended the doubt.

**Tests.** The three scripts `read_only/h895_*`. Two fail without the fix, and the third shows that a read error ends in no report.
