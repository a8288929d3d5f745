# W1262: `recover` did not hear keepers that had moved too

**Status: fixed.** A test of the operator's tools found it. It is what [W539](w539-recover-at-new-addresses-passes-over-keepers.md) left.

**How it showed.** After a blackout, voters and keepers all returned at new addresses, and only the keepers had the last write. `recover` refused, and with `--gone` it gave that write up.

**Cause.** Voters know a keeper only by its address on record. Nothing shows that a keeper at another address is that one, and no copy of it.

**Fix.** That matters only for vouching, since an entry's hash proves it wherever it comes from. The command reads the status of each keeper in `--endpoints`, and tells the voters
of those that have moved. They ask there too, the plan counts the answers, and the era lists the new addresses. No format changes. A voter saves nothing of this, so the command tells
it again after a fence has opened its disk afresh. It forgets the addresses once it has a leader. If a keeper answers at both addresses, the command refuses, because the era could fetch from only one.

**Rejected.** A keeper could go by the address in its own directory, but a copy would then pass for it, and harm a live cluster as in W539. The command could carry the entries itself,
but that is a second way to fetch, and leaves the era with keepers at dead addresses.

**Tests.** The scripts `keepers/recover_keeps_what_keepers_hold_*`, and [`w1262_keepers_that_moved_too_are_not_heard`](../../bug-tests/fixed/w1262_keepers_that_moved_too_are_not_heard.py) on real processes.
