"""With --allow-lone-voter-changes, n1 gains n2, and both acknowledge a write. n1 loses power. The copies of its
metadata that name n2 are zeroed, its log drops more than the window, and n2 is out of reach.

What happened: n1 serves alone, without the write.
What should: promise 1. It waits for n2, or reports a loss.
"""

import signal
import time

from plumbing import judge, overwrite, peer_url, until
from plumbing.power import need, read_disk
from plumbing.racks import Racks

c = Racks("-", flags="--allow-lone-voter-changes").found()
c.write(1, "before")
time.sleep(7)
before = read_disk(c.dir(1))
c.add_member(2)
c.start(2)
need(until(lambda: c.is_ready(1) and c.is_ready(2)), "a second voter")
c.write(2, "precious")
c.cut_power(1)
c.send_signal(signal.SIGSTOP, 2)
for name, old in before.values():
    path = c.dir(1) / name
    need(path.exists(), "files that keep their names")
    if name.startswith("log-"):
        overwrite(path, 0, old)
    elif name.startswith("meta-") and peer_url(2).encode() in path.read_bytes():
        overwrite(path, 0, bytes(path.stat().st_size))
c.start(1)
read = c.resumes(1) and c.get(1, "precious")
judge(read == [], f"n1 is {c.state(1)}, and an acknowledged key reads as {read}")
