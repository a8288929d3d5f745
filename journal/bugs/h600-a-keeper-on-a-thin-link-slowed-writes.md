# H600: a keeper on a thin link slowed writes every 12 s

**Status: fixed.** A test of the fix of [L404](l404-an-unnamed-keeper-had-the-only-copy.md) on real processes found it. No release has it.

**How it showed.** Three of five voters ran on two keepers, one of which had too little bandwidth. Writes turned slow again and again.

**Cause.** A keeper that no roster names is sent no entries. So the one that was left out answered promptly, and was named again after 10 s.

**Fix.** It is taken back only once while the voters are short. If it lags again, it stays out until the voters return or the other keeper fails.
To feed it meanwhile would have brought L404 back.

**Cost.** Writes are slow a second time. A keeper that had two hiccups stays out, so the other's failure then costs a few seconds more.

**Test.** Script `keepers/a_keeper_that_lags_twice_stays_out_until_it_is_needed`.
