"""One entry deletes keys whose names have 120 MB. A client then makes small calls that read past it, eight at a time.

What happened: each call's job read the whole entry at once, and the node grew by over a gigabyte.
What should: it grows by at most 512 MB, and answers them all.
"""

import os
from concurrent.futures import ThreadPoolExecutor

from plumbing import Cluster, judge
from plumbing.cluster import b64

c = Cluster(1, "--request-timeout=60s").found()
for _ in range(120):
    assert c.put(1, b"k/" + os.urandom(1_000_000), timeout=90)
receipt = c.call(1, "/v3/log/append", {"data": b64("before")})["receipt"]
assert c.call(1, "/v3/kv/deleterange", {"key": b64("k/"), "range_end": b64("k0")}, timeout=90)["deleted"] == "120"
assert "receipt" in c.call(1, "/v3/log/append", {"data": b64("after")}, timeout=90)
before = c.forget_peak(1)
calls = [("/v3/log/check", {"receipt": receipt}), ("/v3/log/read", {"from": receipt["index"]})] * 4
calls += [("/v3/backup/changes", {"after": receipt})]
with ThreadPoolExecutor(8) as pool:
    answers = list(pool.map(lambda call: c.call(1, *call, timeout=90), calls))
grown, errors = c.memory_mb(1, peak=True) - before, [it["error"] for it in answers if "error" in it]
judge(grown > 512 or bool(errors), f"it grew by {grown} MB, and these calls failed: {errors}")
