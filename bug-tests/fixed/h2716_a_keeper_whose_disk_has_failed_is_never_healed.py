"""A keeper's disk turns read-only for good. The keeper runs on, and reports that.

The spare must take its place, as it does a voter's.
"""

import subprocess

from plumbing import SCRATCH, caulk, judge, mount, until
from plumbing.healing import Healing, three_racks
from plumbing.power import need

f = Healing(three_racks(3), {"billing": {"voters": 3}})
f.plan()
keeper, record = next(iter(f.machines("keepers").items()))
mount(SCRATCH / keeper, 512)
f.found()
f.stop(keeper, how=9)
subprocess.run(["mount", "-o", "remount,ro", keeper], check=True)
f.boot(keeper)
need(until(lambda: any(it["kind"] == "disk" for it in f.status(record).get("damage", []))), "a keeper that reports its disk")
stop_healer = f.start_healer()
is_healed = until(lambda: keeper not in f.serving("keeper"), 90)
stop_healer()
is_content = caulk("fleet", "heal", "--wait=2s")[0]
judge(not is_healed, f"the keeper on {keeper} is replaced: {is_healed}; `fleet heal` exits with 0: {is_content}")
