# L140: `caulk recover` gave up what only a new learner held, and did not name it

**Status: fixed.**

**How it showed.** In fixed seed 970 at a90a80c2. Every voter had lost an entry, and a learner that held it was down. The plan gave the entry up, and named nobody as absent.

**Cause.** The fix of [L32](l32-recover-did-not-name-an-absent-learner.md) took a learner with no directory on record to have never started. But a learner is taught first. Here the entry that
recorded its directory was never committed.

**Fix.** The plan names every learner that did not answer, by its address if it has no name yet.

**Cost.** A learner that really never started is named too. A survey still does not wait for such a learner.

**Test.** Script `forced_recovery/a_learner_with_no_directory_on_record_is_named`.
