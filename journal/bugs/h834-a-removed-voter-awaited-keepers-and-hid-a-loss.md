# H834: a voter that awaited keepers kept the others from reporting a loss

**Status: fixed.** Found by `rack` seed 26 with keepers, just after the fix of [H833](h833-a-stop-or-hold-skipped-the-gates.md).

**How it showed.** A commit has lost every copy while n3 was being removed. n3 waits for both keepers, which run. The others wait for n3, and nobody
reports the loss. No write is taken.

**Cause.** A report waits until each voter has searched all its disk. A voter did that only when its own verdict depended on it, and n3's never got past
the keepers. They probably no longer admitted it.

**Fix.** A voter that waits only for keepers searches its disk after an election timeout.

**Cost.** That search.

**Test.** None but that seed, which passed with the fix, and which any change redraws.
