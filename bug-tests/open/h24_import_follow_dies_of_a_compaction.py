"""While `caulk import --follow` is paused, etcd is restarted, takes two writes, and is compacted.

What happens: the import exits, since "the source compacted changes before they could be copied".
What should: it copies afresh, and goes on.
"""

import signal
import time
from subprocess import PIPE, STDOUT

from plumbing import CAULK, SCRATCH, Cluster, endpoints, judge, launch
from plumbing.etcd import ETCD, start_etcd

c = Cluster(0)
etcd = start_etcd(c)
follow = launch(CAULK, "import", SCRATCH / "file", "--follow", endpoints(ETCD), stdin=PIPE, stdout=PIPE, stderr=STDOUT)
while "Following" not in follow.stdout.readline():
    assert follow.poll() is None
follow.send_signal(signal.SIGSTOP)
etcd.kill()
etcd.wait()
start_etcd(c)
assert c.put(ETCD, "a")
assert "header" in c.call(ETCD, "/v3/kv/compaction", {"revision": c.put(ETCD, "b")})
follow.send_signal(signal.SIGCONT)
time.sleep(5)
follow.send_signal(signal.SIGUSR1)
said = follow.communicate()[0]
assert follow.returncode == 0 or "compacted" in said, said
judge(follow.returncode != 0, said)
