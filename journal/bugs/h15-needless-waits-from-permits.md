# H15: permits cause needless waits and reports

**Status: open.** The third story is fixed where only one node has a record of the entry.

**How it shows.** There are three stories. The permit of an earlier trio is never dropped, so a power cut makes the cluster wait
for that trio. Disks forget that their permits were dropped, with the same result. And a rack reports a loss that its own aged
logs disprove.

**Cause.** Only a commit on four drops a permit, and a node with a permit is taken to have acknowledged anything.

**Fix of the third story.** It also struck real processes, in 11 of 460 rounds of `caulk-lab chaos` in which three ran alone and then forgot. Three
commit only what has aged, which none of them can drop. So if two witnesses lack an entry, and two of the three deny it, the third's word that it
finished writing it no longer makes a loss. The rule rests on that argument and on the simulator, and is not in the model.
Script `racks/a_rack_that_ran_alone_disproves_a_loss` shows it, and `racks/one_denial_of_three_disproves_nothing` its bound.

**Its cost.** If three ran alone, two of them are put back to old images (K5), and the third's copy is ruined, that loss is no longer reported.

**What is left of it.** If two of the three have such a record, the loss is still reported, in 0.5% of those rounds: one old image would leave the same
evidence of a real loss. With all three, nothing could tell. `chaos` used to fail on these reports. It now counts them, runs `caulk recover`, and still
demands every acknowledged write.

**Lead for the others.** A member of a trio whose log is whole holds all that the trio committed. That may cure both, but mind its
forgotten terms, and check it in the model. It has not been tried.

**Tests,** expected to fail:

- [`h15_a_forgotten_drop_of_permits_stops_the_cluster`](../../crates/sim/open-bugs/h15_a_forgotten_drop_of_permits_stops_the_cluster)
- [`h15_an_earlier_trios_permit_is_never_dropped`](../../crates/sim/open-bugs/h15_an_earlier_trios_permit_is_never_dropped)
