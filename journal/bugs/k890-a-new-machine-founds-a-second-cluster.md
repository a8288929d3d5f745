# K890: a machine that remembers nothing founds a second cluster

**Status: open.** It is fixed for a flag on a machine that keeps its files, and for a flag with a deadline. It is what the fixes of [W791](w791-an-empty-cluster-serves-until-it-is-called.md) and
[W794](w794-init-founds-a-second-cluster-out-of-reach.md) leave, as their author noted.

**How it shows.** A cluster has outgrown its founder's `--initial-cluster`. The founder starts on an empty directory in a new container, while
the others are silent. `--init-if-blank` or `caulk init` founds an empty cluster, which denies an acknowledged key. Without client
certificates, a stranger can run that `init` ([S50](s50-a-stranger-takes-one-node.md)).

A check of the promises on real processes showed it on the same machines too. Three voters, whose flags list them all, reboot with their
data directories deleted. `caulk init` then founds an empty cluster. Without the reboot it refuses.

**For an operator.** On an empty directory in a new machine or container, `caulk init` or a bare `--init-if-blank` founds a second cluster if the others are out of reach, or the host lacks the disk behind a volume. So does `caulk init` on the same machines, if all were emptied in place and rebooted. Without client certificates, a stranger can run `init`.
What helps: Run `init` once, use `--init-if-blank-until`, and require client certificates.

**Cause.** The keepsake has gone with the machine's own files, or could not be written. There is none either if the flags list every member, and
all their directories were emptied in place.

**Fix.** [The flag founds only once](../founding-only-once.md). The tests are `a_flag_that_was_left_founds_nothing_more_and_a_person_still_can` and
`a_flag_with_a_deadline_founds_only_in_the_week_before_it`.

**Why no fix can close the rest.** That is a bare flag on a machine that has lost its note, or a person's `init`. Every byte that the process can read, and the silence, are those of a first founding, which must succeed.

**Test,** expected to fail: [`k890_a_new_machine_founds_a_second_cluster`](../../bug-tests/open/k890_a_new_machine_founds_a_second_cluster.py).
