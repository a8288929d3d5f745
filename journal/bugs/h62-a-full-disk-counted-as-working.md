# H62: a removal counted a full disk as a working voter

**Status: fixed.** Found by a test of the core.

**How it showed.** Of five voters, one was dead and one had a full disk. The removal of a third was accepted. From then on no write and no
further change could be committed.

**Cause.** The check for a working majority of the new voters asked only who answered heartbeats.

**Fix.** A voter counts only if it has room, and lags by less than three election timeouts.

**Cost.** A change that needs a voter which is still catching up is refused until it has.

**Test.** Script `members/a_voter_with_a_full_disk_is_not_working`.
