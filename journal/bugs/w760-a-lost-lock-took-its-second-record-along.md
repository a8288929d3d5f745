# W760: a lost lock took the record of foundings and ports along

**Status: fixed.** Found by a test of the operator's tools.

**How it showed.** With `fleet.lock` missing, `plan --write` deleted `.fleet.lock.founded`. If the members then ran without their disks,
`apply --found` founded the cluster again, empty. And after `plan --adopt`, a new cluster got a port that another had left.

**Cause.** A first lock was taken for the start of another fleet. Former ports were kept only in the lock.

**Fix.** The second record has the ports of every founded cluster. Each write of the lock adds to it, and no command deletes it. A first
plan starts from those ports. A founding is matched by the cluster's name, since a new plan may place it elsewhere. `--forget` frees the
name.

**Cost.** To begin another fleet with the same names in one folder, delete that file, as the refusal says. If both files are lost, nothing
knows the former ports.

**Test.** `a_lock_that_is_lost_and_made_anew_founds_nothing_twice` and `an_adoption_keeps_the_settings_and_the_former_ports` in
[fleet/wrong_locks.rs](../../crates/lab/tests/operator/fleet/wrong_locks.rs).
