# L32: `caulk recover` gave up what only a learner held, and did not name it

**Status: fixed.**

**How it showed.** In a script that was written against the fix of [L8](l08-a-learner-is-passed-over.md). Every voter had lost an acknowledged write, and a
learner that held it was down. The plan gave the write up, and said nothing that would make an operator start the learner first.

**Cause.** The roll call went through the voters alone.

**Fix.** The plan names each learner that has a directory on record which did not answer, under "Maybe lost". As with an absent voter, the
loss is then the operator's to accept.

**Cost.** None.

**Test.** Script `forced_recovery/an_absent_learner_is_named`.
