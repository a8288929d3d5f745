"""700 values of 1 MB are replaced with short ones, and then read as they were before.

What happened: the node read them all into memory.
What should: it refuses that, grows by at most 512 MB, and still serves a count, and narrower ranges, also several at once.
"""

from concurrent.futures import ThreadPoolExecutor

from plumbing import Cluster, b64, judge, until
from plumbing.grpc import Connection, field


def keys(first, end):
    return {"key": b64(f"k{first:03}"), "range_end": b64(f"k{end:03}"), "revision": revision, "keys_only": True}


def count(first, end, **options):
    answer = c.call(1, "/v3/kv/range", {**keys(first, end), **options}, timeout=60)
    return answer.get("count") or answer["error"]


c = Cluster(1, "--request-timeout=60s").found()
writer = Connection(1)
for number in range(700):
    writer.call("/etcdserverpb.KV/Put", field(1, b"k%03d" % number) + field(2, bytes(1_000_000)))
    writer.await_answers(but=4)
writer.await_answers()
revision = c.put(1, "other")
assert all(c.put(1, f"k{number:03}") for number in range(700))
assert until(lambda: c.memory_mb(1) < 200, 60)

before = c.forget_peak(1)
whole, counted = count(0, 700), count(0, 700, keys_only=False, count_only=True)
with_a_put = {"success": [{"request_range": keys(0, 699)}, {"request_put": {"key": b64("other")}}]}
in_a_write = str(c.call(1, "/v3/kv/txn", with_a_put, timeout=60).get("error"))
parts = list(ThreadPoolExecutor(7).map(lambda first: count(first, first + 100), range(0, 700, 100)))
grown = c.memory_mb(1, peak=True) - before
is_refused = all("narrower" in answer for answer in (whole, in_a_write))
is_served = parts == ["100"] * 7 and counted == "700"
judge(grown > 512 or not is_refused or not is_served, f"it grew by {grown} MB; {parts}; {counted}; all at once: {whole}")
