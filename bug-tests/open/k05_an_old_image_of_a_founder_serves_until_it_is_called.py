"""With --allow-lone-voter-changes, a cluster grows from one voter to three. An image from when n1 was alone is then written
over its files, and it starts with its first flags while the other two are silent.

What happens: n1 answers a linearizable read with an overwritten value, until one of the others calls it.
What should: it catches up, or refuses.
"""

import shutil
import signal
import time

from plumbing import SCRATCH, Cluster, initial_cluster, judge, peer_url, until


def has_voters(count):
    status = c.status(1)
    return not status["change"] and sum(member["kind"] == "voter" for member in status["members"]) == count


c = Cluster(1, "--segment-bytes=1MiB --allow-lone-voter-changes").found()
assert c.put(1, "key", "old")
time.sleep(3)
c.send_signal(signal.SIGSTOP, 1)
shutil.copytree(c.dir(1), SCRATCH / "image")
c.send_signal(signal.SIGCONT, 1)
for n in (2, 3):
    assert until(lambda: "header" in c.call(1, "/v3/cluster/member/add", {"peerURLs": [peer_url(n)]}), 10)
    c.start(n, flags=[initial_cluster(*range(1, n + 1))])
    assert until(lambda: has_voters(n) and c.put(1, "key", "old"))
assert until(lambda: c.put(1, "key", "new"))
time.sleep(3)
c.cut_power(1)
for file in c.dir(1).iterdir():
    if not (SCRATCH / "image" / file.name).exists():
        file.unlink()
shutil.copytree(SCRATCH / "image", c.dir(1), dirs_exist_ok=True)
c.send_signal(signal.SIGSTOP, 2, 3)
c.start(1)
read = until(lambda: c.get(1, "key"), 15)
judge(read == ["old"], f"`new` was acknowledged, and n1 reads {read}")
