# H831: a blackout that finds the gates open needs a person

**Status: open.** It is what [the gate](../the-keepers-gate.md) leaves of [H410](h410-a-blackout-with-keepers-needs-a-person.md).

**How it shows.** A majority and its keepers lose power while the keepers stand in, or a stop or a hold has had the gates opened. A possible loss is
reported, although no disk dropped anything. So it is if the majority's records are void too, and name no run whose gate could be asked for. Strict
recovery believes no gate.

**For an operator.** A blackout is reported as a possible loss if ordinary keepers were standing in or about to, or if a majority also lost its metadata. With `--strict-recovery`, every blackout that takes the keepers is.
What helps: Start every keeper, and run `caulk recover`. Power-safe keepers avoid the first case.

**Why it stays.** With the gates open, the disks are the same as after a commit that they all dropped. For void records, a keeper would have to prove that
the runs which it lists are all that it has had, on any disk. That was not tried.

**What helps.** With keepers on [power-safe disks](../the-moving-gate.md), only void records and strict recovery are left.

**Test,** expected to fail: `open-bugs/h831_a_blackout_finds_the_gates_open`.
