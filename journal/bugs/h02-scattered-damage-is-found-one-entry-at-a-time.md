# H2: Scattered damage is found one entry at a time

**Status: fixed.** Found by the review of bbff0a6.

**How it showed.** Five nodes returned from a power loss with 1,000 damaged entries each, and every entry had four intact copies. They went
through an election every 100 ms, and took no write for over 30 s.

**Cause.** Loading the state stopped at each damaged entry. Only that one was examined and repaired, and the loading paused before it went on. The
scrubber would have found them all, but it leaves the disk to the loading for two seconds, and each find began that wait afresh.

**Fix.** Once any damage has been found, the scrubber no longer waits for the loading. And when a reader meets a damaged entry, the log
that follows is examined with it, 1 MiB at a time, for as long as that finds more.

**Cost.** The node's thread reads 1 to 8 MiB for each such find. Each hole was still fetched and written by itself, which [H31](h31-a-tail-torn-in-many-places.md) ended.
Before that, the case above took 11 s on a busy machine.

**Test.** Script `regressions/scattered_damage_is_found_together`.
