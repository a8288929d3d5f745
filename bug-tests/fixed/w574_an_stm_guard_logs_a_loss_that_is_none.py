"""After a blackout that lost nothing, the guard `mod_revision < R + 1` of etcd's STM makes a node log that
acknowledged writes were probably dropped.

What should happen: nothing is logged, since nobody saw R + 1.
"""

import time

from plumbing import Cluster, b64, judge, until
from plumbing.power import need


def reports():
    return [line for n in c.all for line in c.log(n).read_text().splitlines() if "a client has seen" in line]


c = Cluster(3).resuming().found()
revision = need(c.put(1, "key"), "a write")
time.sleep(3)
c.cut_power(*c.all)
c.start(*c.all)
need(until(lambda: c.get(1, "key")), "a cluster that resumes")
guard = {"key": b64("key"), "target": "MOD", "result": "LESS", "mod_revision": revision + 1}
c.call(1, "/v3/kv/txn", {"compare": [guard], "success": [{"request_put": {"key": b64("key")}}]})
lines = until(reports, 5)
judge(bool(lines), lines[0] if lines else "no loss was logged")
