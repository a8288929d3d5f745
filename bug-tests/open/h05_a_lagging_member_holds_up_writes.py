"""n5 is down while the others write, and starts just after two of them have failed. It is healthy, so three are.

What happens: nothing commits until n5 has been sent all that it missed, at the pace of --recovery-budget. The sizes are a
scale model of 700 MB at 20 MB/s.
What should: promise 5.
"""

import time

from plumbing import Cluster, judge, until

c = Cluster(flags="--recovery-budget=2MB").found()
time.sleep(3)
c.kill(5)
c.write_megabytes(3, 110)
assert until(lambda: all(c.status(n)["commit_index"] == c.status(3)["last_index"] for n in (3, 4)))
c.kill(1, 2)
c.start(5)
assert until(lambda: all(c.state(n) == "serving" and not c.status(n)["damage"] for n in (3, 4, 5)))
seconds = c.seconds_to_write(3)
judge(seconds > 30, f"three nodes were serving and undamaged, and took no write for {seconds:.0f} s")
