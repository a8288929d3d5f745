"""A member is stopped cleanly. A client that is two seconds late in hearing of that sends it a write.

What happens: the connection has ended, and the write gets no answer.
What should: it is answered.
"""

import contextlib
import signal

from plumbing import Cluster, judge, until
from plumbing.grpc import Connection, field

c = Cluster(3).found()
follower, answer = c.leader() % 3 + 1, bytearray()
late = Connection(follower, on_data=answer.extend)
late.call("/etcdserverpb.KV/Put", field(1, b"early"))
late.await_answers()
answer.clear()
c.send_signal(signal.SIGTERM, follower)
until(lambda: late.is_closed, 2)
with contextlib.suppress(OSError):
    late.call("/etcdserverpb.KV/Put", field(1, b"late"))
until(lambda: answer or late.is_closed, 10)
judge(not answer, f"the write was answered: {bool(answer)}")
