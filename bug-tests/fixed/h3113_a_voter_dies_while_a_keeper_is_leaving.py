"""A voter dies for good just as a keeper's removal begins. That removal cannot end without a word from every voter.

The healer must replace the voter, and then the keeper.
"""

import signal

from plumbing import DISK, judge, until
from plumbing.healing import Healing, three_racks
from plumbing.power import need

f = Healing(three_racks(5), {"billing": {}}).found()
leader, keeper = f.leader(), next(iter(f.machines("keepers").values()))
dead = next(machine for machine, record in f.machines().items() if record["rank"] > 1 and machine != leader)
f.stop(keeper["machine"], how=9)
f.units[dead, "billing", "members"].send_signal(signal.SIGSTOP)
f.call(leader, "/v3/keeper/remove", {"name": keeper["name"]})
need(any(it["leaving"] for it in f.call(leader, "/status").get("keepers", [])), "a removal that waits for the voter")
f.stop(dead, how=9)
f.start_healer()


def is_healed() -> bool:
    voters, keepers = f.serving("voter"), f.serving("keeper")
    return dead not in voters and len(voters) == 5 and keeper["machine"] not in keepers and len(keepers) == 2


is_whole = until(is_healed, 120)
judge(not is_whole, f"it is whole: {is_whole}. The healer: {(DISK / 'healer.log').read_text()}")
