# W539: `recover` at new addresses gives up what running keepers hold

**Status: open.** A test of outages on real processes found it.

**How it shows.** Two voters are down. The other three lose power and drop a write, which both keepers hold. All five voters return at new addresses,
and the keepers keep their old flags. `caulk recover` gives the write up, and does not say that neither keeper answered.

**Cause.** A keeper admits only addresses that it knows, and the plan's words (`cli/src/recover/words.rs`) are the same whether the keepers were heard
or not.

**Lead.** Name the keepers that did not answer, and refuse until the operator gives them up.

**Test,** expected to fail: [`w539_recover_at_new_addresses_passes_over_keepers`](../../bug-tests/open/w539_recover_at_new_addresses_passes_over_keepers.py).
