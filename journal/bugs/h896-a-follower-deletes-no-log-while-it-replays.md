# H896: a follower deletes no log while it replays

**Status: open.** It was suspected, and a script of the simulator confirmed it.

**How it shows.** A follower is slow to load its state, and stores the growing log meanwhile. Its disk fills up.

**Cause.** It deletes log only below a checkpoint of its own, and can write none before it has replayed that far.

**Lead.** When room is short, give the replay up and fetch a newer checkpoint. That has not been tried.

**Test,** expected to fail: [`h896_a_follower_deletes_no_log_while_it_replays`](../../crates/sim/open-bugs/h896_a_follower_deletes_no_log_while_it_replays).
