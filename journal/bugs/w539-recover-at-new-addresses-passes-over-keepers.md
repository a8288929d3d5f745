# W539: `recover` at new addresses gives up what running keepers hold

**Status: fixed.** A test of outages on real processes found it.

**How it showed.** Two voters are down. The other three lose power and drop a write, which both keepers hold. All five voters return at new addresses,
and the keepers keep their old flags. `caulk recover` gives the write up, and does not say that neither keeper answered.

**Cause.** A keeper admits only addresses that it knows, and the plan's words (`cli/src/recover/words.rs`) are the same whether the keepers were heard
or not.

The plan does not say that it gives up what running keepers hold. It calls such writes "maybe lost" unless a keeper "has been running all along".
Here both have, so those words reassure wrongly.

**Tried, and undone.** A keeper without a leader admitted a caller at an unknown address whose card was credible and of its own era. That kept the
write. But a copy of a disk shows the same card as the disk. A test of the fix tried a recovery on copies at other addresses, and that took over the
live keepers. The real voters then stayed `removed` in four runs of four, and their own recovery dropped an acknowledged write in two of two. Release
0.2 passes both. That is worse than this bug, since a mere trial harms the live cluster.

**Fix.** Only a person can tell a move from a copy. So the keepers admit nobody new, and the plan [knows which of them answered](w560-fleet-recover-passes-over-a-keepers-disk.md).
If every voter has moved, and a keeper that may hold a write is silent, `recover` refuses until that keeper is restarted with the new addresses, or is named in `--gone`.
The words about a keeper that has been running are gone.

To let a keeper lend its entries to such a caller was not built: whoever has an old image could then read the newest writes.

**Cost.** A rehearsal on copies needs `--gone` for the keepers.

**Test.** The script `keepers/recover_at_new_addresses_passes_over_no_keeper`.
