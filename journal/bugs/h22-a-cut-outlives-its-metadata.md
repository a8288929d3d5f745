# H22: a disk keeps a cut, and forgets that `synced_to` was lowered

**Status: open.**

**How it shows.** A node lowers `synced_to`, and cuts an entry that was never committed. In a second outage its disk keeps the
cut, and forgets the metadata. The cluster reports that entry as perhaps lost.

**Cause.** The cut does not wait until the lowered `synced_to` has aged.

**Lead.** Wait `--fsync-window` between the two writes. That has not been tried.

**Test,** expected to fail:
[`h22_a_cut_is_kept_and_its_synced_to_comes_back`](../../crates/sim/open-bugs/h22_a_cut_is_kept_and_its_synced_to_comes_back).
