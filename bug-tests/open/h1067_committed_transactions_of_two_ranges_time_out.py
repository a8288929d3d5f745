"""Two followers of five die, and restart when the leader has died too. 7,000 transactions are under way, which each read two
small ranges, at the two ends of a store of 100,000 keys.

What happens: the next leader commits them, but their answers are rebuilt one at a time, and many time out.
What should: each that took effect is answered.
"""

import time

from plumbing import Cluster, b64, judge, until
from plumbing.grpc import Connection, field
from plumbing.power import need

c = Cluster(5, "--max-txn-ops=1000").found()
need(until(c.all_count), "five that count")
leader = c.leader()
through, _, *dying = [n for n in c.all if n != leader]
need(all(c.put_keys(leader, [f"k{lot}/{n}" for n in range(1000)]) for lot in range(100)), "the keys")
need(c.put(leader, "a", "answered"), "a marker")
answers = bytearray()
clients = [Connection(through, on_data=answers.extend) for _ in range(2)]
ranges = b"".join(field(2, field(1, field(1, key) + field(2, key + b"z"))) for key in (b"a", b"z"))
c.kill(*dying)
for number in range(7000):
    clients[number % 2].call("/etcdserverpb.KV/Txn", ranges + field(2, field(2, field(1, b"t%d" % number))))
time.sleep(0.2)
c.kill(leader)
c.start(*dying)
need(until(lambda: sum(client.ended for client in clients) == 7000, 60), "an end of each call")
count = {"key": b64("t"), "range_end": b64("u"), "count_only": True}
committed = int(until(lambda: c.call(through, "/v3/kv/range", count).get("count")) or 0)
judge(answers.count(b"answered") < committed, f"{committed} took effect, and {answers.count(b'answered')} were answered")
