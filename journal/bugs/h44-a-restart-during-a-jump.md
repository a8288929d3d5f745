# H44: a member with a tight disk never returned from a restart during its jump

**Status: fixed.**

**How it showed.** In a script that was written against the fix of [H4](h04-a-full-member.md). A member with room for one log jumped over trimmed
entries, and lost power before the old log was deleted. From then on it filled its disk and closed it again, for ever.

**Cause.** Fetches wait for the old log only once its deletion has been decided. That was done at once only if the new chain began beyond the
log's end, and the metadata already named the new end.

**Fix.** It is also done at once whenever the node cannot rebuild its state from its new chain.

**Cost.** None. A disk that has no room for one more segment still cannot begin the jump. The space that
[the runbook](../../docs/operating/deploying.md#disk-space) asks for includes that.

**Test.** Script `catching_up/a_tight_disk_restarts_during_its_jump`.
