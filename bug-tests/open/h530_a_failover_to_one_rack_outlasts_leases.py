"""Five voters stand in racks of three, one and one, and the two go silent. etcd's Go client renews a lease of 15 s
every 5 s, and gives it up 15 s after the last answer.

What happens: no renewal is answered for over 10 s, so such a client can give up its lease.
What should: a renewed lease of 15 s outlasts a failover.
"""

import signal
import time

from plumbing import judge, until
from plumbing.power import need
from plumbing.racks import Racks


def renew():
    return "result" in c.call(1, "/v3/lease/keepalive", {"ID": lease}, timeout=30)


c = Racks("aaabc").found()
time.sleep(5)
lease = need(c.call(1, "/v3/lease/grant", {"TTL": 15}).get("ID"), "a lease")
need(renew(), "a renewal")
time.sleep(2)
c.send_signal(signal.SIGSTOP, 4, 5)
time.sleep(0.5)
began = time.monotonic()
until(renew)
pause = time.monotonic() - began
judge(pause > 10, f"a renewal was answered after {pause:.0f} s")
