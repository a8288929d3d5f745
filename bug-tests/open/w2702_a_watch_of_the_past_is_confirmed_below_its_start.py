"""A watch starts at a past revision that has an event. This stands in for etcd-cpp-apiv3, which is too large to build here.

What happens: the confirmation's revision is below the start, which that library takes for a watch of the future with no events.
What should: the revision is at least the start, as in etcd, or that library is served in some other way.
"""

from plumbing import Cluster, judge, until
from plumbing.power import need
from plumbing.watching import watch

c = Cluster(1).found()
start = need(c.put(1, "key"), "a write")
need(c.put(1, "other"), "a later write")
messages = watch(c, 1, "key", start_revision=start)
need(until(lambda: messages[-1].get("events")), "the event")
confirmed = int(messages[0]["header"]["revision"])
judge(confirmed < start, f"a watch from revision {start} is confirmed at {confirmed}")
