# H541: an idle keeper's probe fails if the voters have a longer timeout

**Status: open.** A test of outages on real processes found it.

**How it shows.** The voters of an idle cluster have --election-timeout 2500, and its keepers have the default. A keeper fails /readyz/keeper half of
the time, although the leader counts it.

**Cause.** An idle leader calls a keeper by its own election timeout (`Line::heartbeat_at`), and `Keeper::leader` gives the leader up by the keeper's.

**Lead.** Let `Keep` say how long the silence may be, as an append does.

**Test,** expected to fail: [`h541_an_idle_keepers_probe_fails`](../../bug-tests/open/h541_an_idle_keepers_probe_fails.py).
