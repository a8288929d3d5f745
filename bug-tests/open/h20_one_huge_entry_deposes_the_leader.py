"""A lease with as many bytes of keys as is allowed ends, which makes one entry of 133 MB. The disks write 125 MB/s.

What happens: the leader fills the segments for it on its own thread, falls silent, and is deposed.
What should: heartbeats go on, and the leader keeps its place.
"""

import struct
import time

from plumbing import CAULK, SCRATCH, Cluster, judge, until
from plumbing.grpc import varint

c = Cluster(3)
for n in c.all:
    side, cap = SCRATCH / f"side{n}", SCRATCH / f"cap{n}"
    side.mkdir()
    cap.write_bytes(struct.pack("64s", varint(125_000_000)))
    c.start(n, program=[CAULK.with_name("caulk-lab"), "node", f"--side-dir={side}", f"--cap={cap}"])
c.init()
lease = c.call(1, "/v3/lease/grant", {"TTL": 10})["ID"]
for number in range(95):
    assert until(lambda: c.put(1, f"{number:08}"[::-1].ljust(1_400_000, "k"), lease=lease))
    c.call(1, "/v3/lease/keepalive", {"ID": lease})
term = c.status(c.leader())["term"]
assert until(lambda: c.call(1, "/v3/lease/timetolive", {"ID": lease}).get("TTL") == "-1", 90)
time.sleep(5)
elections = c.status(c.leader())["term"] - term
judge(elections > 0, f"the lease's end cost {elections} terms")
