# W560: fleet recover passes over a keeper's disk

**Status: open.** Found by a test of the fleet's tools.

**How it shows.** A keeper has the last copy of some writes, and boots without its disk. `caulk fleet recover` plans
to give them up, although nobody named that machine with `--without`.

**Cause.** `propose` in `cli/src/fleet/recover.rs` checks only the voters' disks.

**Lead.** Treat a keeper with no cluster id as `summary.moved` is treated.

**Test,** expected to fail: [`w560_fleet_recover_passes_over_a_keepers_disk.py`](../../bug-tests/open/w560_fleet_recover_passes_over_a_keepers_disk.py).
