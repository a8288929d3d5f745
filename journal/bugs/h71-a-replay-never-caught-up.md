# H71: a follower's replay never caught up

**Status: fixed.** Found by a test of the core, in the audit's `storm-laggards`.

**How it showed.** With `--recovery-budget 4MB` and 2.5 MB/s of writes, a restarted follower acknowledged everything, and never loaded its keys. It was
never ready, and its watches and locks timed out.

**Cause.** It replays its own log with what the clients leave of the budget, and that was less than they wrote.

**Fix.** What is committed meanwhile [waits in memory](../a-follower-returns.md). Whatever does not fit there is read back as the clients' work, which never waits. The budget pays only for the log from before.

**Cost.** A follower that takes in more than 96 MiB while it loads then takes that much more of the clients' share of the budget. If that share is used up, it goes beyond it.

**Tests.** [`h71_a_replay_never_catches_up`](../../bug-tests/fixed/h71_a_replay_never_catches_up.py), and the script
[`a_loading_follower_catches_up_with_less_than_its_clients_write`](../../crates/sim/scripts/catching_up/a_loading_follower_catches_up_with_less_than_its_clients_write).
