"""With authentication on, root is granted a lease through `etcd grpc-proxy`, and renews it there.

What happens: the proxy passes the renewal on without the token, so it is refused, and the lease ends.
What should: the lease lasts, as on etcd 3.5.1.
"""

import subprocess
import time

from plumbing import SCRATCH, Cluster, client_port, client_url, judge, launch, until
from plumbing.etcd import PROGRAM
from plumbing.grpc import Connection, field

PROXY, LEASE, TTL = 20, 7, 5

c = Cluster(1).found()
root = c.turn_authentication_on()
flags = [f"--endpoints={client_url(1)}", f"--listen-addr=127.0.0.1:{client_port(PROXY)}"]
launch(PROGRAM, "grpc-proxy", "start", *flags, f"--data-dir={SCRATCH}/proxy", stderr=subprocess.DEVNULL)
assert until(lambda: "Refused" not in str(c.call(PROXY, "/version"))), "the proxy did not start"

answers: list[bytes] = []
link = Connection(PROXY, on_data=answers.append)
link.call("/etcdserverpb.Lease/LeaseGrant", field(1, TTL) + field(2, LEASE), token=root)
assert until(lambda: answers), "no lease was granted"
renewals = link.call("/etcdserverpb.Lease/LeaseKeepAlive", end=False, token=root)
for _ in range(2 * TTL):
    link.send(renewals, field(1, LEASE))
    time.sleep(1)
left = int(c.call(1, "/v3/lease/timetolive", {"ID": LEASE}, token=root).get("TTL", 0))
judge(left <= 0, f"the lease's time to live is {left}")
