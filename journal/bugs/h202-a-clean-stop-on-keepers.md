# H202: a clean stop of two voters on keepers was reported as a possible loss

**Status: fixed.** Found by a script, before any release had keepers.

**How it showed.** Two of three voters ran on keepers, and were stopped in good order. After a reboot of everything, the cluster needed `caulk recover`.

**Cause.** A clean stop cleared the record of being on keepers. But a leader of three voters did not resign, and so saved it again when it next counted itself.

**Fix.** With keepers, any number of voters resign and leave a mark, which outweighs that record. The record itself now stays, so that it is still there if they start again and a blackout follows.

**Test.** Script `keepers/two_of_three_that_stop_cleanly_report_nothing`. Planted bug `on-keepers-outlasts-a-clean-stop`.
