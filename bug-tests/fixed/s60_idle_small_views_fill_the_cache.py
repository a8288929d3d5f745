"""In a store of 200 MB, one client counts 4 MB of replaced keys at 127 old revisions, and keeps coming back to each.

What happened: the node cached a view for every one of them.
What should: it keeps 64 MiB of them, and so grows by far less than their 520 MB.
"""

import threading
import time

from plumbing import Cluster, b64, judge


def fill(prefix, count, size):
    for number in range(count):
        assert c.put(1, f"{prefix}{number:03}", bytes(size))


def count(revision):
    request = {"key": b64("a"), "range_end": b64("b"), "revision": revision, "count_only": True}
    return c.call(1, "/v3/kv/range", request).get("count")


def come_back():
    """A view that is not used for 3 s is dropped."""
    while True:
        for revision in list(counted):
            count(revision)
        time.sleep(0.3)


c = Cluster(1, "--request-timeout=60s").found()
fill("b", 200, 1_000_000)
fill("a", 63, 65_000)
revisions, counted = [c.put(1, "other") for _ in range(127)], []
fill("a", 63, 65_000)
c.write_megabytes(1, 30)

before = c.forget_peak(1)
threading.Thread(target=come_back, daemon=True).start()
for revision in revisions:
    assert count(revision) == "63"
    counted.append(revision)
grown = c.memory_mb(1, peak=True) - before
judge(grown > 250, f"it grew by {grown} MB")
