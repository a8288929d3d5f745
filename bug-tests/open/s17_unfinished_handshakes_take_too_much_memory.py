"""A stranger opens 9,900 connections to a TLS port, and sends 65 kB of a ClientHello on each, which it never finishes.

What happens: the node buffers each for 10 s, outside every pool.
What should: the node grows by at most 512 MB.
"""

import contextlib
import resource
import socket
import subprocess
import time

from plumbing import SCRATCH, Cluster, judge, until
from plumbing.grpc import STRANGER

PORT = 14000

assert resource.getrlimit(resource.RLIMIT_NOFILE)[0] >= 20000, "too few open files are allowed"
request = "req -x509 -newkey ec -pkeyopt ec_paramgen_curve:P-256 -nodes -keyout key.pem -out cert.pem -subj /CN=node"
subprocess.run(["openssl", *request.split()], cwd=SCRATCH, check=True)
files = f"--cert-file={SCRATCH}/cert.pem --key-file={SCRATCH}/key.pem --trusted-ca-file={SCRATCH}/cert.pem"
c = Cluster(1, f"--listen-client-http-urls=https://127.0.0.1:{PORT} {files} --init-if-blank")
c.start(1)
assert until(c.is_healthy)

hello = b"\1\0\xff\xf0" + bytes(65000)
parts = [hello[at : at + 16384] for at in range(0, len(hello), 16384)]
records = b"".join(b"\x16\3\1" + len(part).to_bytes(2, "big") + part for part in parts)
before, strangers = c.memory_mb(1), []
for _ in range(9900):
    with contextlib.suppress(OSError):
        strangers.append(socket.create_connection(("127.0.0.1", PORT), 5, STRANGER))
        strangers[-1].sendall(records)
time.sleep(2)
grown = c.memory_mb(1, peak=True) - before
judge(grown > 512, f"{len(strangers)} connections took {grown} MB")
