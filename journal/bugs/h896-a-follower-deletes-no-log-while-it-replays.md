# H896: a follower deletes no log while it replays

**Status: fixed.** It was suspected, and a script of the simulator confirmed it.

**How it showed.** A follower was slow to load its state, and stored the growing log meanwhile. Its disk filled up.

**Cause.** It deletes log only below a checkpoint of its own, and could write none before it had replayed that far.

**Fix.** It fetches a peer's checkpoint once the trimmed log that it keeps is three times as large, or is larger than both that and its free room.
It goes on voting meanwhile ([the planner](../catching-up.md)). Loading is also exempt from the budget once the log since the newest checkpoint is
longer than what is retained, and than what is free.

**Tests.** `catching_up/h896_a_follower_deletes_log_while_it_replays` and `catching_up/h896_a_replay_outruns_the_budget_before_the_disk_fills`.
