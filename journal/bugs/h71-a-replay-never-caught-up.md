# H71: a follower's replay never caught up

**Status: fixed.** Found by a tester of the core, in the audit's `storm-laggards`.

**How it showed.** With `--recovery-budget 4MB` and 2.5 MB/s of writes, a restarted follower acknowledged everything, and never loaded its keys. It was
never ready, and its watches and locks timed out.

**Cause.** It replays its own log with what the clients leave of the budget, and that was less than they wrote.

**Fix.** It replays as much as is committed meanwhile as the clients' work, which never waits. The budget pays only for gaining ground, which [H100](h100-a-follower-loads-slowly.md) has since made quicker.

**Cost.** Followers that are loading take that much more of the clients' share of the budget. If that share is used up, they go beyond it.

**Test.** [`h71_a_replay_never_catches_up`](../../bug-tests/fixed/h71_a_replay_never_catches_up.py).
