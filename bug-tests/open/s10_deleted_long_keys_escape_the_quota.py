"""A client writes keys in order, makes every 24th one 1 MB long, and deletes the long ones again.

What happens: each stays in memory, as a separator in the tree, and the quota does not count it.
What should: the node grows by at most 512 MB and 1.25 times the quota.
"""

import time

from plumbing import Cluster, b64, judge

c = Cluster(1, "--quota-backend-bytes=32MiB --retain-bytes=32MB").found()
before = c.memory_mb(1)
for leaf in range(700):
    keys = [f"{24 * leaf + number:08}" for number in range(24)]
    assert c.put_keys(1, [keys[0] + "x" * 1_000_000, *keys[1:]])
    earlier = f"{24 * (leaf - 1):08}"
    c.call(1, "/v3/kv/deleterange", {"key": b64(earlier), "range_end": b64(earlier + "y")})
time.sleep(15)
grown = c.memory_mb(1) - before
judge(grown > 512 + 42, f"the quota counts {c.status(1)['state_bytes'] / 1e6:.0f} MB, and the node grew by {grown} MB")
