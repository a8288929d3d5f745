"""`caulk replace` has removed a dead voter, and has not yet promoted the newcomer. A `caulk recover` then drops that learner.

Without the fix: the same `replace` now says that there is no such member, and four voters are left.
What should: it adds the newcomer again, or says how.
"""

from plumbing import CAULK, caulk, endpoints, judge, launch, peer_url, until
from plumbing.power import need
from plumbing.racks import Racks

c = Racks("-----").found()
replace = ["replace", "n5", f"--peer-url={peer_url(6)}", endpoints(1, 2, 3, 4)]


def voters():
    return sum(it["kind"] == "voter" for it in c.status(1).get("members", []))


c.kill(5)
first = launch(CAULK, *replace)
need(until(lambda: c.has_members(1, 6)), "a learner")
first.kill()
# The step that the command takes once the newcomer has copied the log.
old = next(it for it in c.call(1, "/v3/cluster/member/list", {})["members"] if it["peerURLs"] == [peer_url(5)])
need(until(lambda: "header" in c.call(1, "/v3/cluster/member/remove", {"ID": old["ID"]})), "a removal")
c.settle()
c.cut_power(1, 2, 3, 4)
c.wipe(2, 3, 4)
c.start(1, 2, 3, 4)
need(until(lambda: c.state(1) == "lost"), "a report of loss")
need(until(lambda: caulk("recover", endpoints(1, 2, 3, 4), "--accept-loss")[0]) and until(c.is_healthy), "a recovery")
# While a voter is silent, an unknown name may be a slip for that one's.
leader = c.leader()
dead = next(n for n in (2, 3, 4) if n != leader)
c.kill(dead)
need(until(lambda: any(not (it.get("contact") or {"answers": True})["answers"] for it in c.status(c.leader())["members"])), "a silence")
said = caulk("replace", "n55", *replace[2:], "--adopt", "--timeout=10s")[1]
if "Added a learner" in said:
    judge(True, f"with n{dead} dead, it says: {said}")
c.start(dead)
c.settle()
said = caulk(*replace, "--timeout=10s")[1]
if "--adopt" in said:
    said = caulk(*replace, "--adopt", "--timeout=10s")[1]
judge(not until(lambda: c.has_members(1, 5)), f"with {voters()} voters and no learner, it says: {said}")
