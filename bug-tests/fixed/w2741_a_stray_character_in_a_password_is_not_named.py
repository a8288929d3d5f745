"""`CAULK_USER` comes from a file that was saved with carriage returns.

Without the fix: the command says only "authentication failed".
What should: it names the line break, as `caulk serve` does for its own variables, or leaves it out.
"""

import os

from plumbing import SCRATCH, Cluster, caulk, endpoints, judge
from plumbing.power import need

c = Cluster(1, "--bcrypt-cost=4").found()
c.turn_authentication_on()


def back_up(user):
    os.environ["CAULK_USER"] = user
    return caulk("backup", "take", f"--dir={SCRATCH}/backups", endpoints(1))


need(back_up("root:root")[0], "a password that works")
succeeded, said = back_up("root:root\r")
judge(not succeeded and "line break" not in said and "carriage return" not in said, said)
