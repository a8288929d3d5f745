# W560: fleet recover passes over a keeper's disk

**Status: fixed.** Found by a test of the fleet's tools.

**How it showed.** A keeper has the last copy of some writes, and boots without its disk. `caulk fleet recover` plans
to give them up, although nobody named that machine with `--without`.

**Cause.** The plan did not know which keepers had been heard, so `fleet recover` checked only the voters' disks. A keeper's cluster id
would not have told, since a blank one joins at once.

**Fix.** A keeper's answer to a survey already shows that its directory is blank, or partly unread. Each member now passes that on to `recover`, with who
answered at all. The plan lists each keeper that matters and was not wholly heard, and `fleet recover` waits for its disk. It goes by what the voters
hear, since they are the ones who fetch. A member that has no survey to make asks the keepers while `recover` runs, or a dry run would miss them.

**Cost.** None in the formats between peers. Members of 0.2 do not say what they have heard, so beside them no keeper is called silent. A keeper on an earlier
directory that a leader once reached passes for whole. The plan then still says that it cannot rule out later writes.

**Tests.** [`w560_fleet_recover_passes_over_a_keepers_disk`](../../bug-tests/fixed/w560_fleet_recover_passes_over_a_keepers_disk.py), and the scripts
`keepers/recover_names_the_keepers_that_it_has_not_heard` and `a_dry_run_hears_the_keepers_though_nobody_surveys`.
