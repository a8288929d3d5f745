# H567: fleet recover does not count replacements

**Status: open.** Found by a test of the fleet's tools.

**How it shows.** `caulk fleet recover` has no plan for a cluster that has lost most of its machines for good, even
once their planned replacements run.

**Cause.** `recover` leaves out a newcomer that has not been added, and `call_roll` knows a replacement only by the
old name or address.

**Lead.** Let an arriving member stand for its predecessor.

**Test,** expected to fail: [`h567_fleet_recover_does_not_count_replacements.py`](../../bug-tests/open/h567_fleet_recover_does_not_count_replacements.py).
