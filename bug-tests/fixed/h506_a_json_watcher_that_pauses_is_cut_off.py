"""A watcher over HTTP/1.1 reads nothing for 35 s, while more events come than its socket holds.

What happened: the kernel reset its connection after 20 s.
What should: it gets them all, since a client need only read once a minute.
"""

import http.client
import json
import time

from plumbing import Cluster, b64, judge

c = Cluster(1).found()
watch, events = c.send(1, "/v3/watch", {"create_request": {"key": b64("key")}}), 0
assert json.loads(watch.readline())["result"]["created"]
assert all(c.put(1, "key", bytes(300_000)) for _ in range(10))
time.sleep(35)
try:
    while events < 10:
        events += len(json.loads(watch.readline())["result"]["events"])
except (OSError, ValueError, http.client.HTTPException) as error:
    print(repr(error))
judge(events < 10, f"it got {events} events of 10")
