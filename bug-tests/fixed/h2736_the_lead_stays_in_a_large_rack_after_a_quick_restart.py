"""Five voters are in racks of two, two and one. The lone voter leads, gets SIGTERM, and is started again at once.

What happened: its successor took the handover for an operator's choice, and kept the lead.
What should: the lone voter leads again, as it does if it stays down for longer.
"""

import signal

from plumbing import judge, until
from plumbing.power import need
from plumbing.racks import Racks

# The long heartbeat lets even a busy machine restart the member within one.
c = Racks("aabbc", flags="--heartbeat-interval=500 --election-timeout=2500").found()
need(c.leader() == 5 and c.status(5)["term"] == 1, "a lone voter that has led from the start")
c.kill(5, how=signal.SIGTERM)
c.start(5)
c.settle()
leads = until(lambda: c.leader() == 5, 60)
need(c.is_healthy(), "a healthy cluster")
judge(not leads, f"n{c.leader()} leads")
