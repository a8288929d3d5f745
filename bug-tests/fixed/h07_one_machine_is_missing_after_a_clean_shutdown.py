"""Five idle nodes are stopped with SIGTERM. Their machines are then rebooted. One does not come back.

The other four used to wait for it for ever.
"""

import signal

from plumbing import Cluster, judge, until

c = Cluster().found()
assert until(lambda: c.put(1, "key"))
c.kill(*c.all, how=signal.SIGTERM)
c.forget_memos(*c.all)
c.start(1, 2, 3, 4)
seconds = c.seconds_to_write(1)
judge(seconds > 30, f"no write for {seconds:.0f} s: {c.states()}")
