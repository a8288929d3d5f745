# L42: `recover --accept-loss` gave up more than the dry run had shown

**Status: fixed.** Found by a test of the operator's tools.

**How it showed.** The dry run said that nothing would be given up. The only member with the newest writes was restarting when the operator
accepted that. The command printed another plan, and applied it at once. The member came back, and set those writes aside.

**Cause.** Each run makes its own plan. [L4](l04-recover-gave-up-more-than-it-printed.md)'s check compared only the plans within one run.

**Fix.** The members remember how much the last plan that was printed would keep. `--accept-loss` stops if it would keep less, unless a new `--keep`
asks for that. With `--without-memory` it goes by what the disks alone kept then: a test of this fix found that flag exempt. It has then printed the new plan, so the next run goes on.

**Cost.** One more run in that case. The members remember it only in memory, so nothing is compared if all that answer have restarted since, or if there was no dry run.

**Test.** [`l42_recover_gives_up_more_than_the_dry_run`](../../bug-tests/fixed/l42_recover_gives_up_more_than_the_dry_run.py).
