# L3138: `fleet recover` passed over a spare that had become a voter

**Status: fixed.** A test of the fix of [L3114](l3114-fleet-recover-passes-over-a-voter-that-the-lock-has.md) found it on real processes, in 2 of 2 runs of each of two stories.

**How it showed.** One voter was down while another was healed, and nobody planned afterwards. The other three then lost their disks, the former spare was only off, and the stale voter returned. `fleet recover` never named
the former spare, and gave up a write that it had. In the second story a spare keeper's log passed for proof of a change of voters that had not happened, with the same end.

**Cause.** A stale voter's word that there had been no heal was believed, and a silent spare is neither in the lock's list of members nor in that voter's. And one newcomer with a log vouched for all.

**Fix.** If any voter's word is missing, the command waits for each silent spare, as for a member. Each newcomer needs its own proof.

**Cost.** A spare that is down must then be named in `--without`, although it has most likely never been used.

**Test.** [`l3138_fleet_recover_passes_over_a_silent_spare`](../../bug-tests/fixed/l3138_fleet_recover_passes_over_a_silent_spare.py). The second story was only run by hand.
