"""A client revokes a lease of one day, and so deletes its key, while `caulk export` runs.

What happens: the export says that it is verified. The deleted key is in etcd, for another day.
What should: it fails, as it does after any other write, or revokes the lease in etcd too.
"""

import signal
import time

from plumbing import CAULK, Cluster, client_url, endpoints, judge, launch
from plumbing.etcd import ETCD, start_etcd

c = Cluster(1).found()
start_etcd(c)
lease = c.call(1, "/v3/lease/grant", {"TTL": 86400})["ID"]
assert c.put(1, "access", "granted", lease=lease)
for batch in range(400):
    assert c.put_keys(1, [f"k/{batch}/{number}" for number in range(100)])
export = launch(CAULK, "export", endpoints(1), f"--to={client_url(ETCD)}")
while not c.get(ETCD, "k/0/0") and export.poll() is None:
    time.sleep(0.002)
export.send_signal(signal.SIGSTOP)
assert "header" in c.call(1, "/v3/lease/revoke", {"ID": lease}) and export.poll() is None
export.send_signal(signal.SIGCONT)
status, left = export.wait(), c.get(ETCD, "access")
judge(status == 0 and left, f"export exits with {status}. caulk has {c.get(1, 'access')}, and etcd has {left}")
