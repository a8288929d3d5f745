"""A watch starts at a past revision that has an event. This stands in for etcd-cpp-apiv3, which is too large to build here.

That library takes a confirmation below the start for a watch of the future, with no events. So it must get etcd's,
also through etcd's grpc-proxy, which asks with Go's library for progress and previous values.
Other libraries resume after the confirmation, so theirs must lie before the start.
"""

from plumbing import Cluster, judge, until
from plumbing.power import need
from plumbing.watching import watch

c = Cluster(1).found()
start = need(c.put(1, "key"), "a write")
need(c.put(1, "other"), "a later write")


def confirmed_for(agent, **request):
    messages = watch(c, 1, "key", agent=agent, start_revision=start, **request)
    need(until(lambda: messages[-1].get("events")), "the event")
    return int(messages[0]["header"]["revision"])


CPP = "grpc-c++/1.51.1 grpc-c/29.0.0 (linux; chttp2)"
told = [confirmed_for(CPP), confirmed_for(CPP, progress_notify=True), confirmed_for("grpc-node-js/1.8.20")]
told += [confirmed_for("grpc-go/1.33.3", progress_notify=True, prev_kv=is_proxy) for is_proxy in (True, False)]
judge(told != [start + 1, start - 1, start - 1, start + 1, start - 1], f"watches from revision {start} are confirmed at {told}")
