"""While a client lists 300 keys in pages, as Kubernetes does, their values of 1 MB are replaced or deleted.

What happened: the next page was refused for good, and so were a count, and a transaction that read two of the keys.
What should: all are answered as of the first page's revision.
"""

from plumbing import Cluster, b64, judge
from plumbing.grpc import Connection, field


def ask(path, body):
    return c.call(1, f"/v3/kv/{path}", body, timeout=90)


def onwards(number):
    return {"key": b64(f"k{number:03}"), "range_end": b64("l"), "revision": revision}


def page(first):
    answer = ask("range", {**onwards(first), "limit": 2})
    kvs = [(kv["key"], len(kv["value"])) for kv in answer.get("kvs", [])]
    return answer.get("error") or (kvs, int(answer["count"]), answer.get("more", False))


def due(first):
    return [(b64(f"k{number:03}"), len(b64(value))) for number in (first, first + 1)], 300 - first, first < 298


c, value = Cluster(1, "--request-timeout=60s").found(), bytes(1_000_000)
writer = Connection(1)
for number in range(300):
    writer.call("/etcdserverpb.KV/Put", field(1, b"k%03d" % number) + field(2, value))
    writer.await_answers(but=4)
writer.await_answers()
revision = c.put(1, "other")
for number in range(300):
    assert c.put(1, f"k{number:03}" + ("" if number % 3 else "new"))
    assert number % 3 or "header" in ask("deleterange", {"key": b64(f"k{number:03}")})

wrong = [page(first) for first in (2, 4, 150, 298) if page(first) != due(first)]
count = ask("range", {**onwards(0), "count_only": True}).get("count")
two = [{"request_range": {"key": b64(key), "revision": revision}} for key in ("k000", "k299")]
counts = [each["response_range"]["count"] for each in ask("txn", {"success": two}).get("responses", [])]
judge(wrong or count != "300" or counts != ["1", "1"], f"count: {count}; two keys: {counts}; wrong pages: {wrong}")
