"""Three of five lose power, and one returns with every byte intact. But its files have no birth time, as can happen on
btrfs, or where `statx` is forbidden. A preloaded library stands in for either.

What happens: the node takes its own directory for a copy, and waits for the other two.
What should: promise 5. A birth time of zero is no evidence.
"""

import os
import subprocess
import time

from plumbing import DISK, Cluster, judge

library = DISK / "no_birth_time.so"
source = b"#include <errno.h>\nint statx() { errno = ENOSYS; return -1; }\n"
subprocess.run(["cc", "-shared", "-fPIC", "-x", "c", "-", "-o", library], input=source, check=True)
c = Cluster(flags="--segment-bytes=1MiB", home=DISK).found()
assert c.put(1, "key")
time.sleep(6)
c.cut_power(1, 2, 3)
c.start(1, env=dict(os.environ, LD_PRELOAD=library))
seconds = c.seconds_to_write(4)
judge(seconds > 30, f"no write for {seconds:.0f} s: {c.states()}")
