"""A record is appended, and then a put whose entry is ruined on every disk while the nodes run. `caulk recover` keeps the state in memory.

What happens: it trims the log up to the ruined entry, and the record with it.
What should: the record can still be read.
"""

import signal

from plumbing import Cluster, b64, caulk, endpoints, judge, until

c = Cluster(3, "--scrub-interval=2s --fsync-window=200ms").found()
everyone = endpoints(*c.all)
assert until(lambda: c.call(1, "/v3/log/append", {"data": b64("the-early-record")}).get("receipt"))
assert until(lambda: c.put(1, "key", "the-doomed-value")) and until(lambda: c.put(1, "later"))
assert until(lambda: all(c.get(n, "later") == ["v"] for n in c.all))
c.send_signal(signal.SIGSTOP, *c.all)
for n in c.all:
    c.ruin(n, b"the-doomed-value")
c.send_signal(signal.SIGCONT, *c.all)
assert until(lambda: "lost" in c.states().values())
assert until(lambda: caulk("recover", everyone, "--accept-loss")[0])
judge("the-early-record" not in caulk("log", everyone, "read")[1], "a record with three intact copies cannot be read")
