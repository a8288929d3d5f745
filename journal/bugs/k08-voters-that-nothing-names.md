# K8: `recover` cannot know of voters that nothing names

**Status: open.** It is what is left of [L41](l41-recover-went-on-with-two-of-five.md), which a test of the operator's tools found.

**How it shows.** One member has missed a change of voters. `recover --accept-loss` is run on it and on a blank node. Neither their
`--initial-cluster` nor `--endpoints` has the newcomers, or the newcomers are too few of those. Or members that missed their own removal
answer, and every list still has them. Or the newcomers were once removed, and only a node that has run since then lists them. A second history then begins. When the real voters hear of it they
[halt, and keep their writes](l75-an-era-of-the-wrong-voters-was-obeyed.md), and a person must give up one side's. The plan does say which members it knows of, and that others may go on.

**For an operator.** It can start a second history if every node that it reaches has missed a change of voters, and each voter that knows of it is stopped, or named in `--gone`. The real voters halt when they hear of that, and keep their writes.
What helps: Start every member, and give it every endpoint.

**Cause.** All that answers is just as it would be if the voters had never changed, and the absent member were gone for good.

A node's memo [counts too](w73-recover-went-by-flags-that-showed-nothing.md). What a node on an empty disk has only heard from a peer, which has gone since, does not.

**What was narrowed.** If the disks cannot show that the voters are unchanged, an absent voter may know better. So `recover` refuses until that voter is named
in `--gone`, or its machine has told a member that no process listens there. Such a voter carries no second history on, and the plan says that its writes are given up.
That exception keeps `--accept-loss` enough where members were simply stopped: without it, six tests that follow the manual of 0.2 were refused. It trusts a firewall that rejects calls as it does a machine, but [not a port that hangs up](w1023-a-hang-up-passed-for-a-stopped-voter.md).
The script `forced_recovery/a_voter_out_of_reach_may_know_of_others` has the first story.

**Why the rest has no fix.** The operator may be wrong, or the voters that know may all be stopped. To refuse then too is to refuse whenever most disks are lost, which is what the command is for.

**Test,** expected to fail:
[`k08_recover_cannot_know_of_voters_that_nothing_names`](../../crates/sim/open-bugs/k08_recover_cannot_know_of_voters_that_nothing_names).
