# H646: a repair stayed slow after lost replies

**Status: fixed.** A test of broken links found the pauses, and reading found this cause.

**How it showed.** With links cut every 8 MB or so, a repair moved under 1 MB/s, with pauses of 8 s.

**Cause.** A source's time limit doubled with each reply that was late or lost, and never shrank. So each later loss cost the longest limit.

**Fix.** A reply that takes under a quarter of the limit halves it, and the lost replies then stop counting as refusals. The run on real links was not repeated.

**Cost.** A link whose speed swings widely has more requests repeated.

**Test.** `a_source_whose_replies_were_lost_is_allowed_less_time_again_once_they_are_prompt` in `crates/consensus/src/repair/tests.rs`.
