# W2140: a healer with an old lock took a new spare for a former voter

**Status: fixed.** A tester found it by reading, and then saw the wrong step proposed on real processes. No release has it.

**How it showed.** A machine was healed, and came back. The next plan put the new spare there, on the ports that the old voter had had. While that spare was a learner, a healer with the lock
from before the first heal saw all its five voters, and its own spare beside them. So it set out to remove a voter: the first spare, or the one that was silent. Only the learner's word that it was catching up stopped it.
With the learner silent too, it would have removed a voter whose successor had verified nothing.

**Cause.** The healer compared addresses, and a cluster gets its own former ports again.

**Fix.** A healer leaves a cluster alone if one of its lock's voters is a learner there.

**Test.** `a_learner_at_a_former_voters_address_shows_that_the_lock_is_old`.
