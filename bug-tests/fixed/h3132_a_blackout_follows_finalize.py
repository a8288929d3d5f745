"""A cluster of 0.4 with two backstops is upgraded. `caulk finalize` returns, and the power fails at once. The disks are honest.

Without the fix: the backstops are not yet on record by their directories, so a person is needed.
What should: the cluster resumes by itself, as it would a little earlier or later.
"""

import signal
import subprocess

from plumbing import caulk, endpoints, peer_url, until
from plumbing.machine import PROGRAMS
from plumbing.power import need
from plumbing.racks import Racks

old, c = PROGRAMS / "caulk-0.4", Racks("aabbc", "cd")
everyone = c.all + c.keepers
need(old.exists(), "release 0.4")
c.start(*c.all, program=(old, "serve"))
need(until(lambda: subprocess.call([old, "init", endpoints(*c.all)]) == 0), "a founding")
for n in c.keepers:
    c.own_flags[n].append("--power-safe-disk")
    c.start(n, program=(old, "serve"))
    need(caulk("keeper", "add", f"n{n}", f"--peer-urls={peer_url(n)}", "--timeout=40s", endpoints(*c.all))[0], "a keeper")
for n in everyone:
    need(until(lambda: all(map(c.is_ready, everyone))), "machines that are all ready")
    c.kill(n, how=signal.SIGTERM)
    c.start(n)
c.settle()
c.write(1, "key")
need(caulk("finalize", "--to=5", endpoints(*c.all))[0], "version 5")
for n in everyone:
    c.running[n].send_signal(signal.SIGSTOP)
c.cut_power(*everyone)
c.start(*everyone)
c.judge_whether_it_resumes(1)
