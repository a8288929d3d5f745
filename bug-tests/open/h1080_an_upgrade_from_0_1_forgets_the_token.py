"""A cluster of 0.1 has a token of its own. All are upgraded at once, and drop the flag. Later one is given it again.

What happens: the cluster has gone on with the default token, and refuses the member that has the true one.
What should: that member rejoins.
"""

import signal

from plumbing import judge, until
from plumbing.operating import old_cluster
from plumbing.power import need

TOKEN = "--initial-cluster-token=orders"

c = old_cluster(3, TOKEN)
need(until(lambda: c.put(1, "key")), "a write")
c.kill(*c.all, how=signal.SIGTERM)
c.flags.remove(TOKEN)
c.start(*c.all)
need(until(c.all_count), "an upgrade")
c.kill(3, how=signal.SIGTERM)
c.start(3, flags=[TOKEN])
judge(not until(lambda: c.put(3, "key"), 10), f"n3 says: {c.status(3).get('detail')}")
