"""The fleet has TLS. A voter is replaced, and its successor leads. Then the spare keeper, which was started before that, is added.

It must come to count.
"""

import os
import time

from plumbing import SCRATCH, caulk, judge, until
from plumbing.authorities import issue, make_authority
from plumbing.healing import Healing, three_racks
from plumbing.power import need

f = Healing(three_racks(5), {"billing": {}})
make_authority("ca")
issue("machine", "ca", 1, *(f"127.0.{rack}.{n}" for rack in (1, 2, 3) for n in range(1, 6)))
issue("root", "ca", 2)
f.file["tls"] = {"ca": f"{SCRATCH}/ca.pem", "cert": f"{SCRATCH}/machine.pem", "key": f"{SCRATCH}/machine.key"}
os.environ.update(CAULK_CERT=f"{SCRATCH}/root.pem", CAULK_KEY=f"{SCRATCH}/root.key")
f.found()
dead = {next(machine for machine, record in f.machines().items() if record["rank"] == 1): "dead"}
f.stop(*dead, how=9)
f.plan(retire=dead)
f.start_units()
need(until(lambda: caulk("fleet", "apply", "--wait=20s")[0]), "a move")
need(until(lambda: "led by another" not in caulk("fleet", "status", "--wait=20s")[1]), "a newcomer that leads")
# By then it dials seldom, so that no link comes up after it has joined.
time.sleep(30)
f.plan(retire={**dead, next(iter(f.machines("keepers"))): "drain"})
f.start_units()
counts = until(lambda: caulk("fleet", "apply", "--wait=0s")[0], 70)
judge(not counts, f"the new keeper counts: {counts}")
