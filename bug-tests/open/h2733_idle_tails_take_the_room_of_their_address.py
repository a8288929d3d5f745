"""One address opens 15,000 Tails at the end of an idle log, which is within its limit of streams. Nothing is written.

What happens: they take all its places for calls, and most end as "too many requests".
What should: they all stay open, as so many watches do.
"""

import time

from plumbing import Cluster, judge, until
from plumbing.crowds import open_tails

c = Cluster(1).found()
time.sleep(11)  # A new cluster allows for slow commits at first.
connections = open_tails(c, ["127.0.0.2"] * 15, each=1000)
until(lambda: sum(it.ended for it in connections) > 7500, 20)
count = sum(it.ended for it in connections)
judge(count > 0, f"{count} of 15,000 Tails have ended")
