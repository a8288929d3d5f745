# L2452: a keeper was removed while it had the only copy of writes

**Status: fixed.** A test of the system at its limits found it, on real processes of 9b13aa6d.

**How it showed.** A blackout struck during `caulk keeper remove`, and every voter dropped over 8 MiB. They skipped that, and the leader finished the removal. The voters then refused the keeper, and 20 to 30 acknowledged writes were given up.

**Cause.** The last step of a removal waited for acknowledgements to age, and voters also acknowledge what they have skipped.

**Fix.** It waits until all that the keeper may hold has been released, so that one rule decides both.

**Cost.** A removal waits while the voters fetch what the keeper holds. If the keeper has not answered this leader, it waits until a majority have no hole.

**Test.** The script `l2452_a_keeper_is_not_removed_while_it_has_the_only_copy`, and the planted bug `a-keeper-leaves-with-the-only-copy`.
