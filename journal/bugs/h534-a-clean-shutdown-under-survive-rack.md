# H534: with keepers and `--survive-power-loss-of rack`, a clean shutdown reports a loss

**Status: fixed.** That needs version 3. A test of outages on real processes found it.

**How it showed.** Three voters and two keepers run with --survive-power-loss-of rack. n3 loses power. Much later the rest are shut down, and all five
boot on untouched disks. A loss is reported.

**Cause.** `Leader::runs_on_keepers` sets its flag only if the live voters are exposed, and under `rack` two racks are not. But their rosters go on
naming the keepers, and one voter's clean stop clears a majority only if it was made with that flag.

**Fix.** A keeper vouches for its runs that stopped cleanly ([H411](h411-a-voter-dies-just-before-a-clean-shutdown.md)).

**Cost.** None. At least one keeper must have been stopped, and not killed.

**Tests.** [`h534_a_clean_shutdown_under_survive_rack`](../../bug-tests/fixed/h534_a_clean_shutdown_under_survive_rack.py).
