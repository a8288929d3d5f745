"""One transaction deletes 40 MB of values, and changes some of those keys before and after that. A client watches it with
`prev_kv`, as it happens and again from the log.

What happened: read from the log, a put that created its key again had the deleted value as its `prev_kv`.
What should: both watches get the same events.
"""

import json

from plumbing import Cluster, b64, judge


def put(key):
    return {"request_put": {"key": b64(key), "value": b64("new")}}


def delete_from(key):
    return {"request_delete_range": {"key": b64(key), "range_end": b64("\0")}}


def watch():
    request = {"key": b64("k"), "range_end": b64("m"), "prev_kv": True, "start_revision": before + 1}
    stream = c.send(1, "/v3/watch", {"create_request": request}, timeout=60)
    stream.readline()
    return stream


def small_events(stream):
    events = json.loads(stream.readline())["result"]["events"]
    small = [event for event in events if event["kv"]["key"] in map(b64, KEYS)]
    return [(event["kv"].get("version"), event.get("prev_kv", {}).get("value")) for event in small]


KEYS = ["l1", "l2", "l3", "l4"]
c = Cluster(1, "--retain-bytes=16GiB").found()
for number in range(40):
    assert c.put(1, f"k{number:02}", bytes(1_000_000))
for key in KEYS[:3]:
    before = c.put(1, key, "old")
stream = watch()
steps = [put("l1"), put("l4"), delete_from("k"), put("l2"), put("l3"), delete_from("l3")]
assert "header" in c.call(1, "/v3/kv/txn", {"success": steps})
live = small_events(stream)
assert len(live) == 9, live
c.write_megabytes(1, 12)
later = small_events(watch())
judge(later != live, f"as it happened: {live}; from the log: {later}")
