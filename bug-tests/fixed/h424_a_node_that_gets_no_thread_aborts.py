"""A neighbour uses up a node's limit on tasks. A client deletes 1,000 keys, and asks for a hash of the rest.

What happened: the node aborted.
What should: it makes do with the threads that it has.
"""

import os

from plumbing import Cluster, b64, judge
from plumbing.machine import CAULK, launch

# The limit does not bind a process whose real user is root, or that has capabilities.
AS_USER = ["setpriv", "--ruid=61424", "--bounding-set=-all", "--inh-caps=-all"] * (os.getuid() == 0)
TASKS = 64

c = Cluster(1)
c.start(1, program=("prlimit", f"--nproc={TASKS}", *AS_USER, CAULK, "serve"))
c.init()
for page in range(10):
    c.put_keys(1, [f"many/{page}/{key}" for key in range(100)])
assert launch(*AS_USER, "sh", "-c", "sleep 600 & " * TASKS).wait() == 0
deleted = c.call(1, "/v3/kv/deleterange", {"key": b64("many/"), "range_end": b64("many0")}, timeout=60)
hashed = c.call(1, "/v3/maintenance/hash", {}, timeout=60)
judge(c.running[1].poll() is not None or deleted.get("deleted") != "1000" or "hash" not in hashed, f"it answers {deleted} and {hashed}")
