"""`caulk backup take` through etcd's gRPC proxy is refused, because the proxy's list of members names no cluster."""

from plumbing import (
    SCRATCH,
    Cluster,
    caulk,
    client_port,
    endpoints,
    judge,
    launch,
    until,
)
from plumbing.etcd import PROGRAM
from plumbing.operating import etcdctl
from plumbing.power import need

Cluster(1).found()
launch(PROGRAM, "grpc-proxy", "start", endpoints(1), f"--listen-addr=127.0.0.1:{client_port(9)}", cwd=SCRATCH)
need(until(lambda: etcdctl(9, "put", "key", "value")[0]), "a write through the proxy")
succeeded, said = caulk("backup", "take", f"--dir={SCRATCH / 'backups'}", endpoints(9))
judge(not succeeded, said)
