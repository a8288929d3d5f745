# H37: memos filled the memory, and were then lost in silence

**Status: fixed.** Who found it was not recorded.

**How it showed.** A machine that had run many clusters had thousands of files in `/dev/shm`. Once that is full, a node keeps no memo, and every crash
counts as a power loss. Five crashes then make a cluster wait for all five. Nothing said so.

**Cause.** No memo was ever removed, not even if its `--run-dir` had been. And a memo that could not be written was deleted without a word.

**Fix.**

- A start reserves 8 KiB for the memo, and a failed sync no longer gives that up.
- A memo that outgrows its room gives way to a short one, which still says where the log ended.
- The log, `/status` and `caulk status` say when the memo cannot be kept.
- A start removes the memos that were kept in `/dev/shm` for a `--run-dir` on a disk, if their tags there are surely gone. Those can never count.

So the bound is 12 KiB for each path of a data directory, and 4 KiB for each `--run-dir` on a disk, that a start could still read.

**What was not done.** The memo of a data directory that has been deleted stays until a reboot, or until its `--run-dir` is emptied. To the
node that is a wiped disk, whose memo may be the last evidence of a write ([L10](l10-a-running-machine-knew-of-the-write.md)), and the cluster
waits for that node however long it takes. So no age or count makes it safe to remove, and that is left to
[the operator](../../docs/operating/deploying.md#the-run-directory).

**Cost.** 4 KiB more for each memo, and a listing of the folder at each start.

**Test.** [`h37_a_full_run_dir_costs_the_memo_in_silence.py`](../../bug-tests/fixed/h37_a_full_run_dir_costs_the_memo_in_silence.py), the tests in
`crates/server/src/host/homes.rs` and `run_dir.rs`, and `a_memo_that_outgrows_its_room_…` in `crates/storage/src/tests/members.rs`.
