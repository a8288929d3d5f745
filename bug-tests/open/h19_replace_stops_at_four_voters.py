"""`caulk replace` is interrupted while the old member is being removed, and is run again. The new machine has the old
member's name. The moment is short, so this tries several times.

What happens: the leaving voter is listed as a learner, so `replace` gives up, and advises removing n3, which by then is
the new member.
What should: it waits for the removal, and promotes the new member.
"""

import time

from plumbing import CAULK, Cluster, caulk, endpoints, initial_cluster, judge, launch, peer_url, until

c = Cluster(flags="--segment-bytes=1MiB")
replace = ["replace", "n3", f"--peer-url={peer_url(6)}", "--timeout=30s", endpoints(1, 2, 4, 5)]
end = time.monotonic() + 90
while time.monotonic() < end:
    c.found()
    c.kill(3)
    first = launch(CAULK, *replace)
    c.start(6, flags=["--name=n3", initial_cluster(1, 2, 4, 5) + f",n3={peer_url(6)},={peer_url(3)}"])
    assert until(lambda: c.status(1).get("change") == "announce")
    first.kill()
    while c.status(1).get("change") == "announce":
        time.sleep(0.001)
    succeeded, said = caulk(*replace)
    if not succeeded:
        assert "is a learner" in said, said
        judge(True, said)
    c.kill(*c.running)
    c.forget_memos(*c.all, 6)
    c.wipe(*c.all, 6)
judge(False, "the second run always finished the job")
