"""Two rack outages show that four disks drop syncs. In a later blackout all five drop just the same write.

What happened: the cluster went on without it, and reported nothing.
What should: `caulk status` names those disks, the blackout is reported, and `caulk recover` does not call it harmless.
"""

import json
import signal
import subprocess
import time

from plumbing import endpoints, judge, until
from plumbing.machine import PROGRAMS
from plumbing.operating import move_leader
from plumbing.power import WINDOW, Moment
from plumbing.racks import Racks


def ask(command):
    words = [str(PROGRAMS / "caulk"), command, "--json", endpoints(*c.all)]
    return json.loads(subprocess.run(words, capture_output=True, check=False).stdout)


c = Racks("aabbc").resuming().found()
for rack in (1, 2), (3, 4):
    move_leader(c, 5)
    c.write_for(5, 5)
    moment = Moment(c, *rack)
    for paused in rack:
        # A commit names only the four that were first to acknowledge it, and a later write carries that stamp.
        c.send_signal(signal.SIGSTOP, paused)
        for _ in range(4):
            c.write(5, "early")
        c.send_signal(signal.SIGCONT, paused)
    c.cut_power(*rack)
    moment.drop_later_writes()
    c.start(*rack)
    assert until(lambda: all(c.status(n).get("counts") for n in c.all), 30)
named = [it["members"] for it in ask("status")["warnings"] if it["kind"] == "drops_syncs"]

time.sleep(WINDOW)
moment = Moment(c, *c.all)
c.write(1, "precious")
c.cut_power(*c.all)
moment.drop_later_writes()
c.start(*c.all)
until(lambda: c.state(1) == "serving" or set(c.states().values()) == {"lost"}, 30)
is_reported = c.state(1) == "lost" and ask("recover")["plan"]["may_give_up_writes"]
judge(not is_reported or named != [["n1", "n2", "n3", "n4"]], f"status named {named}, and the members are {c.states()}")
