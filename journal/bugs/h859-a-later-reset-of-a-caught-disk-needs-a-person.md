# H859: a rack outage and a later reset need a person

**Status: open.** The fix of [L850](l850-disks-that-were-caught-were-believed-again.md) caused it, and a test of that fix found it. That
stays, since it ended a silent loss.

**How it shows.** Four disks are on record. A rack of three loses power, and a fourth machine is reset 15 s later, or up to 5 s before. The
fifth has every write, and yet a loss is reported.

**Cause.** `known_to_drop` excuses only a clean stop, and not a member that outlived the others.

**Lead.** Have every survivor save that it has outlived its log. It has not been tried.

**Test,** expected to fail: `open-bugs/h859_a_later_reset_of_a_caught_disk_needs_a_person`.
