"""The spare is added as a learner, and before it has heard of that, all the voters lose power. One of them never returns.

`fleet recover` must not ask for the learner's machine to be brought back, since that runs.
"""

import shutil

from plumbing import SCRATCH, caulk, judge, until
from plumbing.healing import Healing, three_racks
from plumbing.power import need

f = Healing(three_racks(3), {"billing": {"voters": 3, "keepers": 0}}).found()
voters, spare = list(f.machines()), f.spare()
f.stop(spare["machine"], how=9)
learner = {"peerURLs": [f"http://{spare['machine']}:{spare['peer_port']}"], "isLearner": True}
f.call(voters[0], "/v3/cluster/member/add", learner)
need(until(lambda: all(len(f.call(it, "/status").get("members", [])) == 4 for it in voters)), "a learner")
f.stop(*voters, how=9)
for machine in voters:
    shutil.rmtree(SCRATCH / f"run-{machine}")
f.boot(*voters[1:], spare["machine"])
need(until(lambda: f.status(spare)), "a learner that runs")


def review() -> str:
    said = caulk("fleet", "recover", f"--without={voters[0]}", "--timeout=10s")[1]
    return said if "1 cluster can be recovered" in said or f"waiting for {spare['machine']}" in said else ""


said = need(until(review, 90), "a review")
judge("waiting for" in said, said)
