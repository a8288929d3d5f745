# H410: every blackout that takes the keepers needs a person

**Status: open.** It is the price of [L400](l400-a-staggered-blackout-lost-kept-writes.md), and the lesser bug.

**How it shows.** All voters and keepers lose power, and return with sound disks. The cluster reports a possible loss. `caulk recover` keeps every write.

**Cause.** A restarted keeper cannot deny that it was counted for a commit which its disk then dropped.

**Lead.** Give a keeper a gate: its disk says that it was counted for nothing further, and it counts only W after erasing that. It needs a new format version, and makes writes pause for about 3 s when two voters fail.

**So far.** In a prototype whose gate opened 3 s late, honest blackouts spread over 3 s needed a person in 0 of 100 seeds. Its safety was not measured, and it is neither modelled nor built. The record must leave both state files before it ages, and row 2 must not use it, since the keeper may have forgotten an election. Only a keeper that stopped cleanly vouches so far ([H411](h411-a-voter-dies-just-before-a-clean-shutdown.md)).

What a gate needs besides:

- Its records can follow the stopped runs, in the state file and in a survey's answer. Each needs the highest entry that its run was counted for.
- The leader says that it needs the keeper, and counts it only once the keeper says that its gate has been open for W. The gate shuts when it is not needed, or after half a second of silence.
- A clean stop or a hold must open it beforehand, for a bounded time and across a hand-over. Otherwise a rolling restart of three voters has slow writes.
- It ends the quick failover that the model's L15 and L16, the simulator's `writes_stay_quick` and several scripts demand. Scripts that commit on keepers at once must open the gates first.

**Tests.** `open-bugs/h410_*`.
