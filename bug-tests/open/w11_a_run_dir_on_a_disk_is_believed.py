"""--run-dir is on the data's disk. Three disks lose their last second while their machines stay up, as network block
devices can, and those nodes are restarted. The other two are slow for a while.

What happens: each old memo calls its node proven. The three elect a leader, and a read misses an acknowledged write.
What should: such a --run-dir is refused, or its memo is not believed.
"""

import os
import signal
import time

from plumbing import DISK, Cluster, judge, overwrite, until

c, three = Cluster(flags="--segment-bytes=1MiB", home=DISK), (1, 2, 3)
c.start(*c.all)
if until(lambda: c.running[1].poll(), 3):
    judge(False, "the node refuses this --run-dir")
c.init()
assert c.put(1, "key", "old")
time.sleep(3)
files = [path for n in three for folder in (c.dir(n), c.run_dir(n)) for path in folder.iterdir()]
earlier = {path: path.read_bytes() for path in files}
assert c.put(1, "key", "new")
time.sleep(0.5)
c.send_signal(signal.SIGSTOP, 4, 5)
c.kill(*three)
for path, data in earlier.items():
    overwrite(path, 0, data)
    os.truncate(path, len(data))
c.start(*three)
read = until(lambda: c.get(1, "key"), 20)
judge(read == ["old"], f"`new` was acknowledged, and a read gives {read}")
