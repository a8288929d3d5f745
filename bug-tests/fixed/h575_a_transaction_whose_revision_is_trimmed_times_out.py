"""A transaction that writes, and reads at an old revision, times out after 13 s if the log is trimmed past that
revision while it waits.

What should happen: it gets its keys, or "compacted".
"""

from collections import Counter
from concurrent.futures import ThreadPoolExecutor

from plumbing import Cluster, b64, judge
from plumbing.power import need


def transaction(revision):
    read = {"key": b64("k/"), "range_end": b64("k0"), "revision": revision, "count_only": True}
    steps = [{"request_range": read}, {"request_put": {"key": b64("result"), "value": b64("v")}}]
    return c.call(leader, "/v3/kv/txn", {"success": steps}, timeout=30).get("error", "ok")


c = Cluster(3, "--retain-bytes=80MB").found()
leader = c.leader()
revisions = [need(c.put(leader, f"k/{i}"), "a write") for i in range(1000)][-100:]
c.write_megabytes(leader, 70)
for i in range(1000):
    need(c.put(leader, f"k/{i}"), "a write")
need(transaction(revisions[0]) == "ok", "a revision that is readable at first")
calls = ThreadPoolExecutor(len(revisions)).map(transaction, revisions)
c.write_megabytes(leader, 30)
answers = Counter(calls)
judge(any("request timed out" in answer for answer in answers), f"{dict(answers)}")
