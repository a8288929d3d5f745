"""n5 has a disk with room for the log, but not for two. It is off while the others write more than the log holds.

What happens: it keeps its obsolete log while it fetches the new one, fills its disk, and never comes back.
What should: it deletes the old log, and serves.
"""

import time

from plumbing import Cluster, judge, mount, until

c = Cluster(flags="--retain-bytes=60MB --segment-bytes=1MiB")


def write(megabytes):
    assert all(until(lambda: c.put(1, f"key{i % 20}", bytes(100_000))) for i in range(10 * megabytes))
    time.sleep(12)
    # A leader trims only as it writes.
    assert all(until(lambda: c.put(1, "key0", bytes(100_000))) for _ in range(40))
    time.sleep(10)


mount(c.dir(5), megabytes=100)
c.found()
write(62)
c.cut_power(5)
write(80)
c.start(5)
is_back = until(lambda: c.state(5) == "serving", 35)
judge(not is_back, f"n5 is {c.state(5)}: {c.status(5).get('detail')}")
