# H535: no keeper can vouch for a majority whose records are void

**Status: open.** A test of outages on real processes found it.

**How it shows.** A rack of three loses power, and returns with whole logs but a flipped bit in each copy of its metadata. Two voters and both keepers
never stop. A loss is reported, since no keeper is known to have run ever since.

**Cause.** Only a majority's own rosters name the runs of keepers that may vouch for it (`health/keepers.rs`), and void records name none. Records are
void too on a disk that returns to a machine with an old memo.

**Lead.** Use what the witnesses and the keepers themselves know of those runs.

**Test,** expected to fail: [`h535_no_keeper_vouches_for_void_records`](../../bug-tests/open/h535_no_keeper_vouches_for_void_records.py) and [`h535_three_disks_move_back_to_their_machines`](../../bug-tests/open/h535_three_disks_move_back_to_their_machines.py).
