"""A cluster is retired, and --init-if-blank founds its successor at some of its addresses: one of two members, and then
a lone one that is restarted. Each time a forgotten machine of the old cluster boots.

Without the fix: its calls halt the successor.
What should: the successor goes on.
"""

import shutil

from plumbing import judge, until
from plumbing.machine import KEEPSAKES
from plumbing.power import need, needing
from plumbing.racks import Racks

with needing("a cluster"):
    old = Racks("---", flags="--fsync-window=0").found()
old.shut_down(*old.all)
halted = []
for voters in ("--", "-"):
    c = Racks(voters, flags="--init-if-blank --fsync-window=0")
    c.wipe(*c.all)
    # As the flag asks, before it founds on these paths again.
    shutil.rmtree(KEEPSAKES, ignore_errors=True)
    c.start(*c.all)
    c.write(1, "precious")
    if voters == "-":
        c.shut_down(1)
        c.start(1)
        c.write(1, "again")
    old.start(3)
    need(until(lambda: old.state(3)), "a forgotten machine that runs")
    if until(lambda c=c: "lost" in c.states().values(), 4) or not c.resumes(1):
        halted.append(c.states())
    old.shut_down(3)
    c.shut_down(*c.all)
judge(bool(halted), f"the successors that halted: {halted}")
