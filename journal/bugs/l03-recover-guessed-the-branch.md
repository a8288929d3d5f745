# L3: `caulk recover` kept a dead branch, and called the committed one replaced

**Status: fixed.** Found by the review of bbff0a6.

**How it showed.** Three of five were wiped. One survivor had committed entries, and the other a deposed leader's higher one. `recover`
kept the second, with no warning.

**Cause.** It took the higher branch, and warned only if a member that might have acknowledged more held the lower. But Raft's order
means nothing without a majority of the disks. Its other rules, a majority of copies and a ruined header, were guesses too.

**Fix.** Those rules are deleted. `forced/branches.rs` lists every branch that no known commit rules out. If they differ in what can be
kept, the command prints each with its keys, and refuses until `--keep` names one. It stops if the fenced members' search changes that
list. The simulator's operator names the true branch, and its oracle no longer excuses a wrong one.

**Cost.** A person has to choose, also in some cases where the higher branch would have been right.

**Test.** Script `forced_recovery/the_operator_names_the_committed_branch`, the unit tests in `tests/forced.rs`, and `two_histories` in
`crates/lab/tests/operator`. Planted bug `recovery-guesses-the-branch`.
