"""A client tails the log, and has had its only record. Keys are written until that is trimmed. Then it resumes from its last page.

What happened: it was sent no page after the record's, so it was told that what it wanted had been trimmed.
What should: it gets the next record.
"""

import json
import threading

from plumbing import Cluster, b64, judge, until


def follow(stream):
    while line := stream.readline():
        pages.append(json.loads(line).get("result"))


def tail(request):
    stream = c.send(1, "/v3/log/tail", request, timeout=120)
    threading.Thread(target=follow, args=[stream], daemon=True).start()


def has_come_to(index):
    return pages and pages[-1] and int(pages[-1]["next"]) > index


def is_trimmed():
    return c.call(1, "/v3/log/check", {"receipt": first}).get("verdict") == "TRIMMED"


c, pages = Cluster(1, "--retain-bytes=8MiB --segment-bytes=1MiB").found(), []
first = c.call(1, "/v3/log/append", {"data": b64("first")})["receipt"]
tail({})
assert until(lambda: has_come_to(int(first["index"])))
# A little at a time, so that the tail itself never falls behind the trimming.
has_kept_up = True
while not is_trimmed():
    c.write_megabytes(1, 4)
    end = c.status(1)["applied_index"]
    has_kept_up = has_kept_up and until(lambda: has_come_to(end))
place = {"from": pages[-1]["next"], "after": pages[-1]["last"]}
assert "receipt" in c.call(1, "/v3/log/append", {"data": b64("second")})
page = c.call(1, "/v3/log/read", place)
judge([record["data"] for record in page.get("records", [])] != [b64("second")], f"from {place} it reads {page}")
