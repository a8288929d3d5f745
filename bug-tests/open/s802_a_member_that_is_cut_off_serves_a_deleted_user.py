"""n3 is paused while a user is deleted, and runs again once the others are down.

What happens: that user can still read n3's keys, with serializable reads.
What should: a deleted user reads nothing.
"""

import signal

from plumbing import b64, judge, until
from plumbing.power import need, needing
from plumbing.racks import Racks


def manage(path, body):
    need("header" in c.call(1, f"/v3/auth/{path}", body, token=root), path)


def read():
    return c.call(3, "/v3/kv/range", {"key": b64("secret"), "serializable": True}, token=user).get("kvs")


with needing("a cluster with users"):
    c = Racks("---", flags="--fsync-window=0 --bcrypt-cost=4").found()
    c.write(1, "secret")
    root = c.turn_authentication_on()
    manage("user/add", {"name": "user", "password": "user"})
    manage("user/grant", {"user": "user", "role": "root"})
    user = c.sign_in("user")
need(until(read), "a read by the user")
c.send_signal(signal.SIGSTOP, 3)
# Otherwise the deletion would wait for n3 in its sockets.
c.kill(1, 2)
c.start(1, 2)
need(until(lambda: c.put(1, "other", token=root)), "a write without n3")
manage("user/delete", {"name": "user"})
c.kill(1, 2)
c.send_signal(signal.SIGCONT, 3)
is_refused = until(lambda: not read(), 5)
judge(not is_refused, f"within 5 s, n3 refuses the deleted user: {is_refused}")
