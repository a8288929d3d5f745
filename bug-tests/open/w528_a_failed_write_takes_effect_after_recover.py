"""Alice's claim of a lock reaches the leader and one follower. The other three give the lock to Bob, and Alice is told
that she failed. Every disk but that follower's is then lost.

What happens: after `caulk recover` Alice holds the lock. Its plan only lists that key as in doubt.
What should: a write that was reported as failed never takes effect.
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


c = Racks("-----").found()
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
need(alice.result() is False, "a refusal for Alice")
c.kill(leader, *three)
c.forget_memos(*c.all)
c.wipe(leader, *three)
c.start(*c.all)
need(until(lambda: all(c.states().values())), "five members that run")
need(until(lambda: "  lock\n" in caulk("recover", endpoints(*c.all))[1]), "a plan that lists the lock")
need(until(lambda: caulk("recover", "--accept-loss", endpoints(*c.all))[0]), "a recovery")
holder = until(lambda: c.get(follower, "lock"), 10)
judge(holder == ["alice"], f"Alice was told that she had failed, and the lock is held by {holder}")
