"""Five idle nodes are stopped with SIGTERM. Their machines stay up for longer than a disk can forget, and are then
rebooted. One does not come back.

What happens: the other four wait for it for ever.
What should: promise 5. A node that stopped cleanly can show that it has forgotten nothing.
"""

import signal
import time

from plumbing import Cluster, judge

c = Cluster().found()
assert c.put(1, "key")
time.sleep(6)
c.kill(*c.all, how=signal.SIGTERM)
time.sleep(5)
c.forget_memos(*c.all)
c.start(1, 2, 3, 4)
seconds = c.seconds_to_write(1)
judge(seconds > 30, f"no write for {seconds:.0f} s: {c.states()}")
