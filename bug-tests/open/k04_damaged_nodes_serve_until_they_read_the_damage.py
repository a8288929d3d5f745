"""All five lose power, and an old acknowledged entry gets a flipped bit on every disk. The sizes are a scale model.

What happens: a start reads only the newest log. So the damaged nodes vote, one leads, and writes are taken until a
scrubber reaches the entry.
What should: promises 2 and 4. No damaged node votes, and no write is taken.
"""

import time

from plumbing import Cluster, judge, until

c = Cluster(flags="--recovery-budget=4MB").resuming().found()
c.write_megabytes(1, 20)
assert c.put(1, "victim", "an acknowledged value")
victim = c.status(1)["last_index"]
c.write_megabytes(1, 140)
assert until(lambda: all(c.status(n)["checkpoint_index"] > victim for n in c.all), 90), "no checkpoint"
time.sleep(3)
c.cut_power(*c.all)
for n in c.all:
    c.ruin(n, b"an acknowledged value")
c.start(*c.all)
assert until(lambda: c.put(1, "after") or "lost" in c.states().values())
votes = sum(c.status(n)["counters"]["votes_cast"] for n in c.all)
judge(votes > 0, f"with the entry ruined on all five, {votes} votes were cast: {c.states()}")
