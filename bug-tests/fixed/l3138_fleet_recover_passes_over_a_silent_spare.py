"""A cluster has lost the disks of two of its three voters, and its spare is off. A heal that the third never saw may have made that spare a voter.

Without the fix: `fleet recover` offers a plan, and never names the spare, whose disk may have every write.
What should: it waits for the spare, until a person names its machine.
"""

from plumbing import SCRATCH, caulk, judge, until
from plumbing.healing import Healing, three_racks
from plumbing.power import need

f = Healing(three_racks(5), {"billing": {"voters": 3, "keepers": 0}}).found()
dead, spare = list(f.machines())[1:], next(iter(f.machines("spares")))
f.take_disks_away(*dead)
f.boot(*dead)
f.stop(spare, how=9)


def review(*without: str) -> str:
    return caulk("fleet", "recover", f"--out={SCRATCH}/plans.json", "--without=" + ",".join(without))[1]


need(until(lambda: "1 cluster can be recovered" in review(*dead, spare), 60), "a cluster that can be recovered")
said = review(*dead)
judge(f"the spare on {spare}" not in said, said)
