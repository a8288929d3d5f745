"""A cluster restarts with more log than its --recovery-budget reads in minutes.

What happened: its leader went on waiting in the queue that it had joined before its election, and then read at the budget's rate.
What should: every write waits for that replay, so it waits for nothing.
"""

from plumbing import SCRATCH, Cluster, judge

c = Cluster(3, f"--fsync-window=0s --run-dir={SCRATCH}/run").found()
c.write_megabytes(c.leader(), 12)
c.kill(*c.all)
c.start(*c.all, flags=["--recovery-budget=20kB"])
seconds = c.seconds_to_write(1, most=30)
judge(seconds > 30, f"the first write took {seconds:.0f} s")
