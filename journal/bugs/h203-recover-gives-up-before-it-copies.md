# H203: `caulk recover` gave up before it had begun to copy a checkpoint

**Status: fixed.** Found by the simulator, in one harsh seed of 600.

**How it showed.** With a short `--timeout`, every run said that most members could not store the checkpoint. Their disks had room.

**Cause.** Copying may take any time, as long as it gets on. But only a stored chunk counted as that. The members' searches used the time up, and the command also paused after each read.

**Fix.** The end of a search, and each read, count as progress too.

**Test.** `a_read_is_progress`, in `crates/node/src/log/work/checkpoints/copies.rs`.
