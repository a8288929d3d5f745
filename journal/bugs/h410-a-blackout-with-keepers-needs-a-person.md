# H410: every blackout that takes the keepers needs a person

**Status: fixed.** That needs version 3. It was the price of [L400](l400-a-staggered-blackout-lost-kept-writes.md), and was known from that fix.

**How it showed.** All voters and keepers lose power, and return with sound disks. The cluster reports a possible loss. `caulk recover` keeps every write.

**Cause.** A restarted keeper could not deny that it was counted for a commit which its disk then dropped.

**Fix.** [A gate](../the-keepers-gate.md): the keeper's disk says that it counts for nothing, and it counts only W after erasing that.

**Cost.** [H830](h830-keepers-stand-in-only-after-five-seconds.md). [H831](h831-a-blackout-finds-the-gates-open.md) is what remains. The blanket report also
caught K1's losses by accident, and a cluster with keepers is now as open to those as one without.

**Tests.** Scripts `keepers/a_blackout_long_after_the_gates_have_shut`, `a_blackout_over_three_seconds_finds_the_gates_shut` and
`a_keeper_counts_only_when_no_disk_can_show_its_gate_shut`. Programs `h410_a_spread_blackout_with_keepers` and `l400_a_blackout_finds_the_gates_open`.
Planted bugs `unaged-gate`, `shut-gate-counts`, `gate-in-row-2` and `image-of-a-gate`. Model `Gates`, `UnagedGate` and `GateInRow2`.
