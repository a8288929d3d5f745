"""A watcher of etcd's Go library 3.5.1 asks for progress, and gets one event. Its member is restarted cleanly.

That library resumes at the revision of a progress message, and not after it. Each event must still come once, as from etcd.
"""

import signal

from plumbing import Cluster, judge, until
from plumbing.power import need
from plumbing.watching import watch_with_etcdctl

c = Cluster(1, "--watch-progress-notify-interval=10m").found()
printed = watch_with_etcdctl(c, 1, "job", "--progress-notify")
need(c.put(1, "job", "first") and until(lambda: "first" in printed()), "an event")
c.kill(1, how=signal.SIGTERM)
c.start(1)
need(until(lambda: c.put(1, "job", "second")) and until(lambda: "second" in printed()), "a resumed watch")
judge(printed().count("first") > 1, f"the first put came {printed().count('first')} times")
