"""One keeper's disk is full, so it refuses entries as a failed one does. Then the other keeper dies.

The spare must take the dead one's place, and the full one must stay.
"""

import contextlib

from plumbing import DISK, SCRATCH, judge, mount, until
from plumbing.healing import Healing, three_racks
from plumbing.power import need

f = Healing(three_racks(5), {"billing": {}})
f.plan()
(full, record), (dead, _) = f.machines("keepers").items()
mount(SCRATCH / full, 256)
f.found()
f.stop(full)
with contextlib.suppress(OSError), (SCRATCH / full / "filler").open("wb", buffering=0) as filler:
    while True:
        filler.write(bytes(1 << 20))
f.boot(full)
need(until(lambda: f.status(record).get("disk_full") and f.status(record).get("leader")), "a full keeper")
need(not f.status(record)["damage"], "a keeper that is only full")
f.stop(dead, how=9)
f.start_healer()
is_healed = until(lambda: len(keepers := f.serving("keeper")) == 2 and dead not in keepers, 90)
judge(not is_healed or full not in f.serving("keeper"), f"The healer: {(DISK / 'healer.log').read_text()}")
