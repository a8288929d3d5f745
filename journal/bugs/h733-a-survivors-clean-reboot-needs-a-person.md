# H733: a survivor's clean reboot needs a person

**Status: fixed.** Found by a test of the fix of L520, which caused it.

**How it shows.** The rack of two of three voters loses power, and drops its last second. The third is rebooted in good order before they
return. All report a possible loss, where 0.2 resumed. Nothing is lost. Five voters do the same if one was already off.

**Cause.** The last disk was doubted although its machine had outlived the others' power loss.

**What was rejected.** Believing the mark of a clean stop. Three voters leave none. A mark can also come back in a power cut, and four of five can commit after the fifth has stopped.
Each of the last two would lose a write in silence, and has a script.

**Fix.** A disk drops nothing older than W. So a node that held a stamp for W, and then saved its whole log, has outlived the disk that the stamp catches. A voter that every quick
commit needs saves that once it has no leader. The report is not made if every such quorum has a survivor. This needs no clean stop.

**Cost.** Such a voter's clean stop waits until its log is W old, so the last of three to stop can take 2 s longer. One that stops before it misses its leader still needs a person.
The model has no stamps, and so does not check this rule.

**Tests.** Scripts `drops/the_survivor_of_three_is_believed_after_its_reboot`, `drops/the_survivor_of_four_is_believed_after_its_reboot`,
`drops/a_clean_stop_that_comes_back_makes_no_survivor` and `drops/a_voter_that_the_others_did_without_is_no_survivor`, and
[`h733_a_survivors_clean_reboot_needs_a_person.py`](../../bug-tests/fixed/h733_a_survivors_clean_reboot_needs_a_person.py). Planted bugs `outlives-at-once` and `any-survivor-is-enough`.
