"""Thirty clients at one address each read 20 MB at once, by a range or by a transaction, and begin to take their answers a second later.

What happened: those beyond the address's share of memory were computed and then dropped, with an error.
What should: they wait their turn, and the node grows by at most 512 MB.
"""

import http.client
import json
import time
from concurrent.futures import ThreadPoolExecutor

from plumbing import Cluster, b64, client_port, judge

PODS = {"key": b64("/pods/"), "range_end": b64("/pods0")}


def count_listed(number: int) -> int | str:
    connection = http.client.HTTPConnection("127.0.0.1", client_port(1), timeout=60)
    path, body = ("range", PODS) if number % 2 else ("txn", {"success": [{"request_range": PODS}]})
    connection.request("POST", f"/v3/kv/{path}", json.dumps(body))
    time.sleep(1)
    answer = connection.getresponse()
    return answer.read().count(b'"value"') if answer.status == 200 else answer.read().decode()


c = Cluster(1).found()
assert all(c.put(1, f"/pods/{number:03}", "v" * 100_000) for number in range(200))
before = c.forget_peak(1)
failures = [count for count in ThreadPoolExecutor(30).map(count_listed, range(30)) if count != 200]
grown = c.memory_mb(1, peak=True) - before
judge(bool(failures) or grown > 512, f"it grew by {grown} MB, and {len(failures)} lists failed: {failures[:1]}")
