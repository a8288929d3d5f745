"""An etcd has many small keys, and after them large values. No answer of etcd's can pass 2 GiB. Here a proxy stands in
for that limit, with 32 MiB.

What happens: `caulk import` guesses a page's size from the page before, asks for all the large values at once, and fails.
What should: it asks again for fewer.
"""

import time
from subprocess import DEVNULL

from plumbing import SCRATCH, Cluster, caulk, client_port, endpoints, judge, launch
from plumbing.etcd import ETCD, PROGRAM, start_etcd

PROXY = 8

c = Cluster(0)
start_etcd(c)
for batch in range(200):
    assert c.put_keys(ETCD, [f"a/{batch:03}/{number:02}" for number in range(100)])
for number in range(60):
    assert c.put(ETCD, f"b/{number:04}", bytes(1_450_000))
addresses = [f"--endpoints=127.0.0.1:{client_port(ETCD)}", f"--listen-addr=127.0.0.1:{client_port(PROXY)}"]
settings = [f"--data-dir={SCRATCH}/proxy", f"--max-recv-bytes={32 << 20}"]
launch(PROGRAM, "grpc-proxy", "start", *addresses, *settings, stderr=DEVNULL)
time.sleep(3)
succeeded, said = caulk("import", SCRATCH / "file", endpoints(PROXY))
assert succeeded or "larger than max" in said, said
judge(not succeeded, said)
