# H86: the scrubber found damage in new entries late

**Status: fixed.** Found by a test of the core.

**How it showed.** With `--scrub-interval 30s`, an entry was written just after a pass had begun, and then damaged. That was found after 39 s, and `scrub_overdue` was never set.

**Cause.** A pass stops where the log ended when it began, so the next pass comes to such an entry last. Each was planned for three quarters of the interval.

**Fix.** A pass is planned for 45% of it, so that two fit. `scrub_overdue` counts from when the last whole pass began, and not from when it ended.

**Cost.** A large log is scrubbed at 1.7 times the rate, which by arithmetic is 1.2 MB a second for 2 GB in place of 0.7. `--scrub-interval 100m` gives the old rate.

**Test.** `two_passes_end_within_the_interval_however_much_there_is_and_even_on_a_busy_disk` and `what_a_pass_left_out_is_overdue_an_interval_after_it_began` in
`crates/node/src/log/scrub/pacing.rs`.
