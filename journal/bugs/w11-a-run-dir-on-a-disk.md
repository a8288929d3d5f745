# W11: A `--run-dir` on a disk is believed

**Status: fixed.** Found by the review of bbff0a6.

**How it showed.** `--run-dir` shared a disk with the data. Three such disks lost their last second while their machines stayed up. Each old
memo called its node proven, and a linearizable read missed an acknowledged write.

**Cause.** A memo was bound to the kernel's boot id alone, which shows a reboot, but not a disk that goes back by itself.

**Fix.** A memo is kept only on tmpfs or ramfs. Refusing any other folder would break trials in a temporary directory, and ignoring its
memo would turn their every crash into a power loss. So the memo then lies in `/dev/shm/caulk-UID`, and the folder holds a random tag that it
must match. Emptying the folder is still a power loss, and turning it back changes nothing. With no usable `/dev/shm` there is no memo, and the node says so.

The first version of this kept a node out of service for good if that folder was there but read-only, since a memo could be neither
stored nor deleted. Now the file is opened at the start, and if that fails there is no memo, and the tag of any earlier one is removed.

**Cost.** Two small files in `/dev/shm` for each such node, until the machine reboots. A container that gets a new `/dev/shm` at each start, and
has its `--run-dir` on a disk, recovers at each start as after a power loss. So does a node whose `/dev/shm` is full.

**Test.** `a_folder_on_a_disk_that_goes_back_in_time_brings_no_old_memo_back` and
`a_default_folder_that_cannot_be_written_costs_the_memo_and_no_more` in `crates/server/src/host/run_dir.rs`.
