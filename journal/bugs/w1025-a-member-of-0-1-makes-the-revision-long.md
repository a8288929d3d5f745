# W1025: a member of 0.1 makes the revision long after `recover`

**Status: fixed.** A test of the operator's tools found it.

**How it shows.** This release's `caulk recover` is run while a member still runs 0.1, and that one is elected. The revision has 16 digits for good, although the plan showed 13 "or more".

**Cause.** The era's first leader chooses the revision, and 0.1 never goes below the era's time in microseconds.

**Options.** Only the second was built.

- The era could be given a lower time. But that time also tells which of two histories is the later, so members that were merely absent would halt.
- The command could refuse until that member is upgraded. But that takes a restart during the outage, and its memory may hold the last copy of the state.

**Tried.** With that refusal, three members of 0.1 were restarted on this release and then recovered, at a revision of 13 digits. It was not kept. It leaves no way to recover from memory,
and so trades a long revision for lost writes.

**Fix.** [Versions 1 and 2 no longer run](../one-protocol.md), so no member of 0.1 can lead beside this release. Its test went with that.
