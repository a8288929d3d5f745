"""A connected tail waits for a record. Meanwhile keys are written until its place is trimmed, and then a record.

What happened: it was told that what it wanted had been trimmed.
What should: it gets the record.
"""

import json

from plumbing import Cluster, b64, judge


def append(data):
    return c.call(1, "/v3/log/append", {"data": b64(data)})["receipt"]


def next_with_records():
    pages = map(json.loads, iter(tail.readline, b""))
    return next(page for page in pages if "result" not in page or page["result"].get("records"))


c = Cluster(1, "--retain-bytes=32MiB --segment-bytes=1MiB --request-timeout=600s").found()
append("first")
tail = c.send(1, "/v3/log/tail", {}, timeout=120)
assert "result" in next_with_records()
c.write_megabytes(1, 1)
index = c.status(1)["applied_index"]
while "trimmed" not in c.call(1, "/v3/log/read", {"from": index}).get("error", ""):
    c.write_megabytes(1, 1)
append("second")
page = next_with_records()
judge("result" not in page, f"it gets {page}")
