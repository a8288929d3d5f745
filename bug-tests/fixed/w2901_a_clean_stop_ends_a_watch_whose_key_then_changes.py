"""A watch follows one quiet key among a thousand others, while the log moves on. Its member is restarted cleanly, and the key
changes before the client resumes after its last message.

It has missed nothing, so it must get that change.
"""

import signal

from plumbing import Cluster, b64, judge, until
from plumbing.power import need
from plumbing.watching import SHORT_LOG, watch

KEY = "jobs/500"
c = Cluster(1, SHORT_LOG).found()
messages = watch(c, 1, KEY)
need(c.put(1, KEY, "first") and until(lambda: messages[-1].get("events")), "an event")
for hundred in range(10):
    keys = {f"jobs/{hundred}{n:02}" for n in range(100)} - {KEY}
    need(c.put_keys(1, keys), "other keys")
later = need(c.put(1, "busy"), "a later write")


def is_trimmed():
    c.write_megabytes(1, 1)
    return "compacted" in c.call(1, "/v3/kv/range", {"key": b64(KEY), "revision": later}).get("message", "")


need(until(is_trimmed, 60), "a trimmed log")
c.kill(1, how=signal.SIGTERM)
c.start(1)
need(until(lambda: c.put(1, KEY, "second")), "a write after the restart")
until(lambda: not messages[-1].get("events"), 5)
resumed = watch(c, 1, KEY, start_revision=int(messages[-1]["header"]["revision"]) + 1)
need(until(lambda: len(resumed) > 1), "a watch that is resumed")
judge(not resumed[1].get("events"), f"after {messages[-1]} it is told {resumed[1]}")
