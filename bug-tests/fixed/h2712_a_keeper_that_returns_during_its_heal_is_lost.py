"""A keeper's machine boots just after the healer has removed the keeper, and before it has added the spare.

The cluster must come to have two keepers again.
"""

from plumbing import DISK, judge, until
from plumbing.healing import Healing, three_racks
from plumbing.power import need

f = Healing(three_racks(3), {"billing": {"voters": 3}}).found()
keeper, record = next(iter(f.machines("keepers").items()))
f.stop(keeper, how=9)
f.start_healer(pause="6s")
need(until(lambda: keeper not in f.serving("keeper"), 60), "a removed keeper")
f.boot(keeper)
need(until(lambda: f.status(record), 5), "a boot before the healer's next round")
is_whole = until(lambda: len(f.serving("keeper")) == 2, 90)
judge(not is_whole, f"the keepers are {f.serving('keeper')}. The healer: {(DISK / 'healer.log').read_text().splitlines()[-1]}")
