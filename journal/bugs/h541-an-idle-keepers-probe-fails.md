# H541: an idle keeper's probe fails if the voters have a longer timeout

**Status: fixed.** A test of outages on real processes found it.

**How it showed.** The voters of an idle cluster have --election-timeout 2500, and its keepers have the default. A keeper fails /readyz/keeper half of
the time, although the leader counts it.

**Cause.** An idle leader calls a keeper by its own election timeout (`Line::heartbeat_at`), and `Keeper::leader` gives the leader up by the keeper's.

**Fix.** A leader calls at least every 10 s, and a keeper allows for that, whatever their election timeouts.

**Cost.** A keeper with a short timeout takes 10 s to notice a silent leader.

**Tests.** [`h541_an_idle_keepers_probe_fails`](../../bug-tests/fixed/h541_an_idle_keepers_probe_fails.py).
