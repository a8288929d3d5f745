# W539: `recover` at new addresses gives up what running keepers hold

**Status: open.** A test of outages on real processes found it.

**How it shows.** Two voters are down. The other three lose power and drop a write, which both keepers hold. All five voters return at new addresses,
and the keepers keep their old flags. `caulk recover` gives the write up, and does not say that neither keeper answered.

**Cause.** A keeper admits only addresses that it knows, and the plan's words (`cli/src/recover/words.rs`) are the same whether the keepers were heard
or not.

The plan does not say that it gives up what running keepers hold. It calls such writes "maybe lost" unless a keeper "has been running all along".
Here both have, so those words reassure wrongly.

**Tried, and undone.** A keeper without a leader admitted a caller at an unknown address whose card was credible and of its own era. That kept the
write. But a copy of a disk shows the same card as the disk. A test of the fix tried a recovery on copies at other addresses, and that took over the
live keepers. The real voters then stayed `removed` in four runs of four, and their own recovery dropped an acknowledged write in two of two. Release
0.2 passes both. That is worse than this bug, since a mere trial harms the live cluster.

**Lead.** Only a person can tell a move from a copy. So name the keepers that did not answer, and refuse until the operator gives them up or restarts
them with the new addresses. Or let a keeper lend its entries to such a caller without following its era.

**Test,** expected to fail: [`w539_recover_at_new_addresses_passes_over_keepers`](../../bug-tests/open/w539_recover_at_new_addresses_passes_over_keepers.py).
