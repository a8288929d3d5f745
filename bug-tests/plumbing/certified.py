"""A cluster with TLS between its members, each of which has a host and a certificate of its own."""

import subprocess

from .cluster import Cluster
from .machine import SCRATCH

NEW_KEY = "req -x509 -newkey ec -pkeyopt ec_paramgen_curve:P-256 -nodes -days 2"


def openssl(words):
    subprocess.run(["openssl", *words.split()], cwd=SCRATCH, check=True, capture_output=True)


class Certified(Cluster):
    def __init__(self, size, flags=""):
        super().__init__(size, flags)
        openssl(f"{NEW_KEY} -keyout ca.key -out ca.pem -subj /CN=ca")

    def peer_url(self, n, port=2380):
        return f"https://127.0.1.{n}:{port}"

    def start(self, *nodes, members=None, port=2380, **options):
        for n in nodes:
            openssl(f"{NEW_KEY} -keyout n{n}.key -out n{n}.pem -subj /CN=n{n} -CA ca.pem -CAkey ca.key "
                    f"-addext basicConstraints=CA:FALSE -addext subjectAltName=IP:127.0.1.{n}")
            super().start(n, flags=[
                f"--listen-peer-urls={self.peer_url(n, port)}",
                "--initial-cluster=" + ",".join(f"n{m}={self.peer_url(m, port)}" for m in members or self.all),
                f"--peer-cert-file={SCRATCH}/n{n}.pem",
                f"--peer-key-file={SCRATCH}/n{n}.key",
                f"--peer-trusted-ca-file={SCRATCH}/ca.pem",
            ], **options)

    def add(self, through, n, learner=False):
        """Returns the new member's id, or None."""
        request = {"peerURLs": [self.peer_url(n)], "isLearner": learner}
        return self.call(through, "/v3/cluster/member/add", request).get("member", {}).get("ID")

    def remove(self, through, member):
        return "header" in self.call(through, "/v3/cluster/member/remove", {"ID": member})
