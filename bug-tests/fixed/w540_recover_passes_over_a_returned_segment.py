"""n1's recycled segment goes missing, and n1 begins a new file for it. One of its entries is ruined on both peers. A
blackout takes n1's metadata, and the old file is put back.

Without the fix: no intact copy is said to be left, and `caulk recover` gives up the write.
What should: promise 1. The entry is repaired from that file.
"""

import time

from plumbing import SCRATCH, caulk, endpoints, judge
from plumbing.power import need, read_disk
from plumbing.racks import Racks


def file_with(marker):
    files = read_disk(c.dir(1)).values()
    return next((name for name, data in files if name.startswith("log-") and marker.encode() in data), "")


def is_recycled(name):
    return name.count("-") == 5


c = Racks("---", flags="--retain-bytes=4MiB").resuming().found()
for turn in range(150):
    for _ in range(8):
        c.write(1, "filler", f"<{turn}>" + "v" * 50_000)
    time.sleep(0.2)
    if turn > 30 and is_recycled(file_with(f"<{turn}>")):
        break
time.sleep(6)
for i in range(5):
    c.write(1, f"precious/{i}")
c.kill(1)
name = file_with("precious/0")
need(is_recycled(name), "a recycled segment")
found = (c.dir(1) / name).rename(SCRATCH / "lost+found")
for n in (2, 3):
    c.ruin(n, b"precious/0")
c.start(1)
end = time.monotonic() + 20
while not any(c.dir(1).glob(name.rsplit("-", 1)[0] + "*")):
    need(time.monotonic() < end, "a new file for that segment")
    time.sleep(0.005)
c.cut_power(*c.all)
for path in c.dir(1).glob("meta-*"):
    path.unlink()
found.rename(c.dir(1) / name)
c.start(*c.all)
if not c.resumes(1):
    caulk("recover", "--accept-loss", endpoints(*c.all))
read = c.get(1, "precious/0")
judge(read != ["v"], f"a key whose entry is intact in n1's directory reads as {read}")
