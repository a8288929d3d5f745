# H2100: a change that waited for room kept a failed backstop on duty

**Status: fixed.** A reading of the code found it, before any release had backstops.

**How it showed.** The only backstop fell silent, the backlog filled, and a learner was added or a keeper removed. Writes paused for 11.5 s in place of 2.5 s.

**Cause.** A leader plans one configuration at a time. Only the one that gives up a backstop could pass a full backlog, and it could not be planned while another waited.

**Fix.** While commits wait for a backstop, any planned configuration passes.

**Cost.** One more entry in a full backlog.

**Test.** Script `backstops/a_change_that_waits_for_room_does_not_keep_the_decision_out`.
