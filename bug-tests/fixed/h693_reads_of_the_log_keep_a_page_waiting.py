"""One address has 4,000 reads of the log waiting, each of which scans 32 MB. Another asks for a page of 500 keys.

What happened: the page waited for them all.
What should: addresses take turns, so it overtakes most of them.
"""

from plumbing import Cluster, judge, until
from plumbing.cluster import b64
from plumbing.grpc import Connection

c = Cluster(1, "--request-timeout=60s").found()
c.write_megabytes(1, 33)
for group in range(5):
    c.put_keys(1, [f"pods/{group}-{number}" for number in range(100)])
flood = Connection(1)
for _ in range(4000):
    flood.call("/caulk.v1.Log/Read", b"")
assert until(lambda: c.status(1).get("pending_requests", 0) > 2500)
page = c.call(1, "/v3/kv/range", {"key": b64("pods/"), "range_end": b64("pods0")}, timeout=30)
keys = len(page.get("kvs", []))
judge(keys != 500 or flood.ended > 2400, f"it got {keys} keys, after {flood.ended} of the other's reads")
