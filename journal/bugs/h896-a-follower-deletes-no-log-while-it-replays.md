# H896: a follower deletes no log while it replays

**Status: open.** It was suspected, and a script of the simulator confirmed it.

**How it shows.** A follower is slow to load its state, and stores the growing log meanwhile. Its disk fills up.

**Cause.** It deletes log only below a checkpoint of its own, and can write none before it has replayed that far.

**What is fixed.** The budget no longer brings that about. Loading is exempt from it once the log since the newest checkpoint is longer than what is
retained, and than what is free. On such a disk it competes with the clients, also those of other clusters.

**What is left.** A disk whose reads stall, while its writes keep up, still fills. To give the replay up and jump would free the log,
but the node would stop voting, and its loading would begin again. That was not tried.

**Tests.** `catching_up/h896_a_replay_outruns_the_budget_before_the_disk_fills`. Expected to fail:
[`h896_a_follower_deletes_no_log_while_it_replays`](../../crates/sim/open-bugs/h896_a_follower_deletes_no_log_while_it_replays).
