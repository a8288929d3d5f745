"""After a recovery, a reader at the end of the log gets an empty page, and keeps its `last`. That entry is trimmed.

An append after that receipt used to be refused, as if the recovery might have given the entry up.
"""

from plumbing import Cluster, b64, caulk, endpoints, judge, until
from plumbing.power import need
from plumbing.watching import SHORT_LOG

c = Cluster(3, SHORT_LOG).found()
need(c.put(1, "before"), "a write")
c.cut_power(2, 3)
c.wipe(2, 3)
c.start(2, 3)
need(until(lambda: set(c.states().values()) == {"lost"}), "a report of loss")
need(until(lambda: caulk("recover", endpoints(*c.all), "--accept-loss")[0]) and until(c.is_healthy), "a recovery")
record = need(until(lambda: c.call(1, "/v3/log/append", {"data": b64("record")}).get("receipt")), "a record")
need(c.put(1, "key"), "a write")
last = need(c.call(1, "/v3/log/read", {"from": int(record["index"]) + 1, "after": record}).get("last"), "an empty page")


def is_trimmed():
    c.write_megabytes(1, 1)
    return c.call(1, "/v3/log/check", {"receipt": last}).get("verdict") == "TRIMMED"


need(until(is_trimmed, 60), "a trimmed log")
answer = c.call(1, "/v3/log/append", {"data": b64("next"), "after": last})
need("receipt" in answer or answer.get("code") == 9, f"a definite answer: {answer}")
judge("receipt" not in answer, f"the append is answered {answer}")
