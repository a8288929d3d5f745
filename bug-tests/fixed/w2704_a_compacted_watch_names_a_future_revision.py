"""Records of the log service push the last change of a key out of the log. A watch then starts at an older revision.

It must be possible to read the keys at its `compact_revision`, as in etcd.
"""

import os

from plumbing import Cluster, b64, judge, until
from plumbing.power import need
from plumbing.watching import SHORT_LOG, watch

c = Cluster(1, SHORT_LOG).found()
first = need(c.put(1, "key"), "a write")
need(c.put(1, "key"), "a second write")
later = need(c.call(1, "/v3/log/append", {"data": b64("record")}).get("receipt"), "a record")


def is_trimmed():
    c.call(1, "/v3/log/append", {"data": b64(os.urandom(500_000))})
    return c.call(1, "/v3/log/check", {"receipt": later}).get("verdict") == "TRIMMED"


need(until(is_trimmed, 60), "a trimmed log")
messages = watch(c, 1, "key", start_revision=first)
named = need(until(lambda: messages[-1].get("compact_revision")), "a compacted watch")
answer = c.call(1, "/v3/kv/range", {"key": b64("key"), "revision": named})
judge("future" in answer.get("message", ""), f"the watch names revision {named}, and a read there is answered {answer}")
