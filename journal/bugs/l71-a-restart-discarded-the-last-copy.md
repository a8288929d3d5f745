# L71: a restart discarded the last copy of the state

**Status: fixed.** A review of 778d5a8a found it.

**How it showed.** One old entry was ruined on all five disks while the nodes ran. They reported the loss, and `caulk recover` would have kept everything, from
their memory. Each was then restarted cleanly, as a package upgrade does. Now `recover` had to give up all 501 writes from that entry on.

**Cause.** The state in memory was written out only once `caulk recover` had fenced the node.

**Fix.** A node writes a checkpoint as soon as it waits or reports a loss, if its disk could not rebuild its state. A hole that a peer can fill is just filled.
Until the disk has the state, and it has aged there, `/status` has `restart_is_safe: false`, `caulk status` warns, and a clean stop waits for up to a minute.
The repeated search of the disk waits for that checkpoint, since it would end the job.

**Cost.** One checkpoint for each such damage, and a slower stop meanwhile. A crash before it is written still loses the state. So does a restart before anybody has read the
damage, which is [K4](k04-damage-that-nobody-has-read.md).

**Why that moment cannot be closed.** Once the last copy of an entry is ruined, the disks cannot rebuild the state after it, and a crash can come before anything reacts. Only a checkpoint after every write would have it.
The loss is then reported, as promise 2 demands, and the later entries are still intact: `caulk recover` lists their keys and sets them aside.

**Tests.** In `crates/sim/scripts/forced_recovery`: `the_last_copy_of_the_state_outlasts_a_restart`, `the_state_is_saved_while_a_member_is_awaited` and
`a_restart_is_unsafe_until_the_state_has_aged_on_disk`. On real processes, `a_clean_stop_waits_until_the_last_copy_of_the_state_is_on_disk`.
