# H1860: a shortcut costs a vote that is soon needed

**Status: fixed.** No release has it. The audit's `storm-laggards` found it, at about 3,100 writes a second and a budget of 4 MB/s. It came with [the shortcut](../catching-up.md), at version 4.

**How it shows.** A member returns after a crash, 40 MB behind, and skips to the end. Two others are killed 3 s later. Nobody was elected for 60 s, which breaks
promise 5. Nothing is lost. In the script, the same story takes writes at version 3, where the member keeps its vote.

**Cause.** A member that takes a shortcut does not vote before it has the state. The leader allows that for up to 256 MiB, and so assumes a rate of fetching
that it does not know. The member in the audit took on two checkpoints in turn. Why it was slower than its budget was not traced.

**Fix.** The shortcut is gone, and is kept as [a patch](../catching-up-shortcut.patch). That is the first of these two ways.

| Change | Cost |
|---|---|
| Send no shortcut, or none to a member that has a vote to lose | After a crash, a fourth voter catches up as slowly as at version 3. A power loss is not affected |
| Excuse a shortcut like a jump | Votes without the state become more common |

[A later change](../members-that-kept-their-power.md) lets such a member skip again, and vote as soon as it is asked.

**Test.** Script `catching_up/a_member_that_has_only_crashed_keeps_its_vote`. The audit was not run again.
