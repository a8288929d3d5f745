"""Five healthy members have disks of 10 MB a second. A lease ends whose keys' names have 128 MB, which is within the limit.

What happens: each leader loses its place while it writes the entry, and the next one ends the lease again.
What should: at most one leader does, as when a call deletes those keys.
"""

import threading
import time

from plumbing import Cluster, judge, until
from plumbing.crowds import put_long_names
from plumbing.power import need
from plumbing.slow_disk import slow_disk, slow_down

LEASE = 7
c, is_filled = Cluster(5), threading.Event()
c.start(*c.all, env=slow_disk(megabytes_a_second=10))
c.init()


def renew():
    while not is_filled.wait(0.5):
        c.call(1, "/v3/lease/keepalive", {"ID": LEASE})


def note_leaders():
    """Returns whether the story is over."""
    found = [c.status(n) for n in c.all]
    terms.update(it["term"] for it in found if it.get("role") == "leader")
    return len(terms) > 3 or all(it.get("keys") == 0 for it in found)


need("ID" in c.call(1, "/v3/lease/grant", {"ID": LEASE, "TTL": 10}), "a lease")
threading.Thread(target=renew, daemon=True).start()
put_long_names(c, megabytes=128, lease=LEASE)
is_filled.set()
slow_down()
terms, began = {c.status(c.leader())["term"]}, time.monotonic()
until(note_leaders, 120)
judge(len(terms) > 2, f"in {time.monotonic() - began:.0f} s the leaders' terms were {sorted(terms)}")
