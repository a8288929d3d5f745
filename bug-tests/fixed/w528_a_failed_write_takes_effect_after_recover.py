"""Alice's claim of a lock reaches the leader and one follower. The other three give the lock to Bob, and Alice gets her
answer. Every disk but that follower's is then lost, and `caulk recover` keeps her claim.

She must not have been told that it failed.
"""

import signal
import time
from concurrent.futures import ThreadPoolExecutor

from plumbing import b64, caulk, endpoints, judge, until
from plumbing.power import need
from plumbing.racks import Racks


def claim(n, owner):
    put = {"request_put": {"key": b64("lock"), "value": b64(owner)}}
    is_free = {"key": b64("lock"), "target": "VERSION", "version": 0}
    answer = c.call(n, "/v3/kv/txn", {"compare": [is_free], "success": [put]}, timeout=30)
    return answer.get("succeeded", False) if "header" in answer else None


c = Racks("-----").resuming().found()
time.sleep(2)
leader = c.leader()
follower, *three = (n for n in c.all if n != leader)
c.kill(*three)
alice = ThreadPoolExecutor().submit(claim, leader, "alice")
time.sleep(0.3)
c.send_signal(signal.SIGSTOP, leader)
c.kill(follower)
c.start(*three)
need(until(lambda: claim(three[0], "bob"), 20), "a lock for Bob")
c.send_signal(signal.SIGCONT, leader)
told = alice.result()
c.kill(leader, *three)
c.forget_memos(*c.all)
c.wipe(leader, *three)
c.start(*c.all)
need(until(lambda: all(c.states().values())), "five members that run")
need(until(lambda: "  lock\n" in caulk("recover", endpoints(*c.all))[1]), "a plan that lists the lock")
need(until(lambda: caulk("recover", "--accept-loss", endpoints(*c.all))[0]), "a recovery")
holder = until(lambda: c.get(follower, "lock"), 10)
judge(told is False and holder == ["alice"], f"Alice's answer was {told}, and the lock is held by {holder}")
