"""A keeper has the last copy of some writes, and boots without its disk. `caulk fleet recover` plans to give them up,
although nobody named that machine with `--without`.

What should happen: it waits for that disk, as it does for a voter's.
"""

import signal
import time

from plumbing import b64, caulk, judge
from plumbing.fleet import SIX_MACHINES, Fleet
from plumbing.power import need

f = Fleet(SIX_MACHINES, {"billing": {"keepers": 1}}).found()
[keeper] = f.machines("keepers")
time.sleep(3)
leader = f.leader()
behind = [it for it in f.machines() if it != leader][:2]
ruined = [it for it in f.machines() if it not in behind]
f.stop(*behind, how=signal.SIGKILL)
began = time.monotonic()
need(f.put(leader, "precious"), "a write")
f.take_disks_away(keeper, *ruined)
need(time.monotonic() - began < 1.8, "a power cut while the keeper has the write")
f.boot(keeper, *f.machines())
time.sleep(12)
said = caulk("fleet", "recover", "--without=" + ",".join(ruined), "--out=plan.json")[1]
if keeper in said:
    judge(False, said)
said = caulk("fleet", "recover", "--plan=plan.json", "--accept-loss", "--only=cluster=billing")[1]
need("Recovered 1" in said, "a recovery")
answer = f.call(behind[0], "/v3/kv/range", {"key": b64("precious")})
judge("header" in answer and "kvs" not in answer, f"{keeper} was not waited for, and a read gives {answer}")
