# W539: `recover` at new addresses gives up what running keepers hold

**Status: fixed.** A test of outages on real processes found it.

**How it shows.** Two voters are down. The other three lose power and drop a write, which both keepers hold. All five voters return at new addresses,
and the keepers keep their old flags. `caulk recover` gives the write up, and does not say that neither keeper answered.

**Cause.** A keeper admits only addresses that it knows, and the plan's words (`cli/src/recover/words.rs`) are the same whether the keepers were heard
or not.

**Fix.** A keeper that has no leader admits a caller at an unknown address whose card is credible and of its own era, as if its flags listed that
address. So the recovery keeps the write. To refuse the plan instead would have barred a recovery whose keepers are gone for good.

**Cost.** None. The caller counts in no quorum.

**Test.** [`w539_recover_at_new_addresses_passes_over_keepers`](../../bug-tests/fixed/w539_recover_at_new_addresses_passes_over_keepers.py).
