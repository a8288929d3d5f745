# L1102: a removal on keepers leaves a write on three disks

**Status: fixed.** A check of the promises on real processes found it. 0.2 has it too.

**How it showed.** One of five voters was dead, and n4 was removed while the keepers' gates were open. Just after the answer, the other
three lost power and dropped 0.8 s. The only copy of five acknowledged writes was on the removed machine, and the cluster waited for it.

**Cause.** Four voters had committed those writes, so no keeper was sent them. Three voters and the keepers then committed Switch and Finish
at once. Without keepers, Switch commits only when it is safe on the new voters, and so is all before it.

**Fix.** A removal's Finish waits until Switch has aged on a majority, or is on enough of the new voters. The model had missed it, since its
removed nodes stay in reach. Its new check S9 fails at schedule 3,509 without the rule, and holds in 28,000 with it.

**Cost.** A removal that leaves a bare majority takes one window longer, as it does without keepers.

**Test.** `keepers/a_removed_voter_takes_no_last_copy_away`, and the planted bug `finish-on-keepers`.
