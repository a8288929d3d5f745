"""A cluster grows from one voter to two. The founder is wiped, and `caulk init` is run on it again while the other
member is silent.

Without the fix: it founds an empty cluster, which denies an acknowledged key.
What should: it refuses.
"""

import signal

from plumbing import caulk, endpoints, judge, until
from plumbing.power import need, needing
from plumbing.racks import Racks

with needing("a cluster"):
    c = Racks("-", flags="--allow-lone-voter-changes").found()
c.write(1, "precious")
c.add_member(2)
c.start(2)
c.settle()
c.send_signal(signal.SIGSTOP, 2)
c.cut_power(1)
c.wipe(1)
c.start(1)
need(until(lambda: c.state(1)), "a founder that runs")
is_founded = until(lambda: caulk("init", endpoints(1))[0], 10)
is_denied = is_founded and until(lambda: c.get(1, "precious") == [], 10)
judge(is_denied, f"init succeeds: {is_founded}. n1 denies an acknowledged key: {is_denied}")
