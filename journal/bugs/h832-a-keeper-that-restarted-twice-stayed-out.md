# H832: a keeper that was restarted twice never counted again

**Status: fixed.** A test of the operator's tools found it. The fix of [H600](h600-a-keeper-on-a-thin-link-slowed-writes.md) caused it, so no release has it.

**How it showed.** With two of five voters down, a keeper is restarted twice. It is healthy, but never ready, and `fleet release` never succeeds.

**Cause.** A stop looks like a lag, and a keeper that has lagged was taken back only once.

**Fix.** Each run is taken back once.

**Cost.** A keeper that keeps crashing while it is needed can slow writes every 12 s, as in 0.2.

**Test.** Script `keepers/a_keeper_that_is_restarted_twice_counts_again`.
