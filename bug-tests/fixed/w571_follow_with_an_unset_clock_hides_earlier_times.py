"""After `backup follow` has once started with an unset clock, `--at` refuses every earlier time, though `verify`
passes. With a clock that is only a little behind, it can give a later state than was asked for.

What should happen: the time gives the store as it was.
"""

import time

from plumbing import SCRATCH, Cluster, b64, caulk, judge, until
from plumbing.machine import wrong_clock
from plumbing.operating import follow
from plumbing.power import need


def extract(name):
    at = time.strftime("--at=%FT%TZ", time.gmtime(before))
    return caulk("backup", "extract", f"--dir={folder}", at, SCRATCH / name)[1]


c = Cluster(3).found()
folder = SCRATCH / "backups"
need(c.put(1, "precious"), "a write")
with follow(folder, c.all, "--every=8s"):
    time.sleep(3)
    before = int(time.time())
    time.sleep(3)
    need("deleted" in c.call(1, "/v3/kv/deleterange", {"key": b64("precious")}), "a deletion")
    need(until(lambda: list(folder.glob("backup-*-r3*"))), "a later backup")
need("1 key " in extract("first"), "a time that can be restored at first")
for offset, seconds in (946684800 - time.time(), 7), (0, 3):
    with follow(folder, c.all, "--every=8s", env=wrong_clock(offset)):
        time.sleep(seconds)
said = extract("second")
judge("1 key " not in said, said)
