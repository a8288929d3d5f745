# W933: `finalize` counted a member that had just hung

**Status: fixed.** Found by a test of upgrades.

**How it showed.** `caulk finalize` succeeded 0.6 s after a member had hung, and was refused after 1.5 s. That member supported the version, so
the outcome was that of a hang just after the command.

**Cause.** The leader went by what it had heard lately, and did not ask afresh. For a keeper, that meant the last 11 s.

**Fix.** It waits for a word from each since the call arrived. Members answer the next heartbeat, and keepers are called.

**Cost.** The call waits for a heartbeat, which an idle leader sends every 300 ms.

**Tests.** Scripts `upgrades/a_member_that_has_just_hung_holds_it_up` and `upgrades/a_keeper_that_has_just_hung_holds_it_up`.
