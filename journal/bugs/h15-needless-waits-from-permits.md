# H15: permits cause needless waits and reports

**Status: open.**

**How it shows.** There are three stories. The permit of an earlier trio is never dropped, so a power cut makes the cluster wait
for that trio. Disks forget that their permits were dropped, with the same result. And a rack reports a loss that its own aged
logs disprove.

**Cause.** Only a commit on four drops a permit, and a node with a permit is taken to have acknowledged anything.

**Lead.** If a trio commits only what has aged, a member whose log is whole holds all that the trio committed. That may cure all
three, but mind its forgotten terms, and check it in the model. A fix for the third story alone, in `by_everyone` in
`survey.rs`, was tried, and made its test pass. No trial was tested further, or kept.

**Tests,** expected to fail:

- [`h15_a_forgotten_drop_of_permits_stops_the_cluster`](../../crates/sim/open-bugs/h15_a_forgotten_drop_of_permits_stops_the_cluster)
- [`h15_a_labelled_rack_reports_a_loss_that_cannot_be`](../../crates/sim/open-bugs/h15_a_labelled_rack_reports_a_loss_that_cannot_be)
- [`h15_an_earlier_trios_permit_is_never_dropped`](../../crates/sim/open-bugs/h15_an_earlier_trios_permit_is_never_dropped)
