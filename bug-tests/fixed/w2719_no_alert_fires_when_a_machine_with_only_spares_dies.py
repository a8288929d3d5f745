"""A machine that has nothing but a spare dies.

`caulk_heal_spares` must fall to 0, since the machine is no scrape target.
"""

from plumbing import SCRATCH, caulk, judge, until
from plumbing.fleet import SIX_MACHINES
from plumbing.healing import Healing
from plumbing.power import need


def is_counted():
    metrics = SCRATCH / "heal.prom"
    return metrics.exists() and 'caulk_heal_spares{cluster="billing",role="voter"} 1' in metrics.read_text()


f = Healing(SIX_MACHINES, {"billing": {"voters": 3, "keepers": 0}}).found()
f.start_healer()
need(until(is_counted), "a spare")
machine = f.spare()["machine"]
f.stop(machine, how=9)
is_noticed = until(lambda: not is_counted(), 90)
is_scraped = f"{machine}:" in caulk("fleet", "render", "prometheus")[1]
judge(not is_noticed and not is_scraped, f"the healer notices: {is_noticed}; the machine is scraped: {is_scraped}")
