"""120 addresses have 100 idle Tails each. No record is appended, and one key is put twice a second.

What happens: every empty page is checked against the log on disk. That fills the node's thread, and Tails end with errors.
What should: they all stay open.
"""

import time

from plumbing import Cluster, judge, until
from plumbing.crowds import open_tails

c = Cluster(1).found()
time.sleep(11)  # A new cluster allows for slow commits at first.
connections = open_tails(c, [f"127.0.1.{n}" for n in range(1, 121)], each=100)


def ended():
    c.put(1, "key")
    time.sleep(0.4)
    return sum(it.ended for it in connections)


count = until(ended, 40)
judge(count > 0, f"{count} of 12,000 Tails have ended")
