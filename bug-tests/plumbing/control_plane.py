"""A real control plane of Kubernetes on a `Cluster`, and a client of it.

No kubelet runs. Pods are bound to a machine that is only an object.
"""

import http.client
import json
import ssl
import subprocess
from collections.abc import Iterator
from pathlib import Path
from typing import Any

from .cluster import client_url
from .machine import DISK, SCRATCH, launch, until

Object = dict[str, Any]

# In seconds, for what takes a few on an idle machine.
PATIENCE = 180
HOME = SCRATCH / "kubernetes"
KEY, CERTIFICATE = HOME / "key.pem", HOME / "certificate.pem"
TOKEN = "admin"
PODS = "/api/v1/namespaces/default/pods"
DEPLOYMENTS = "/apis/apps/v1/namespaces/default/deployments"
# How soon a lease is renewed is a matter of speed.
LONG_LEASES = ["--leader-elect-lease-duration=20m", "--leader-elect-renew-deadline=10m"]
BROKEN_CALL = (OSError, ValueError, http.client.HTTPException)


class ApiServer:
    def __init__(self, port: int) -> None:
        self.port = port
        self.trust = ssl.create_default_context(cafile=CERTIFICATE)

    def send(self, method: str, path: str, body: Object | None = None) -> http.client.HTTPResponse:
        link = http.client.HTTPSConnection("127.0.0.1", self.port, timeout=70, context=self.trust)
        kind = "application/merge-patch+json" if method == "PATCH" else "application/json"
        headers = {"Authorization": f"Bearer {TOKEN}", "Content-Type": kind, "Connection": "close"}
        link.request(method, path, None if body is None else json.dumps(body), headers)
        return link.getresponse()

    def call(self, method: str, path: str, body: Object | None = None) -> Object | None:
        """None if it failed in any way. A write may then have been made or not."""
        try:
            with self.send(method, path, body) as response:
                return json.load(response) if response.status < 300 else None
        except BROKEN_CALL:
            return None

    def insist(self, method: str, path: str, body: Object | None = None) -> Object:
        answer: Object | None = until(lambda: self.call(method, path, body), PATIENCE)
        assert answer, f"{method} {path} never succeeded"
        return answer

    def create(self, path: str, name: str, body: Object) -> None:
        named = {"metadata": {"name": name}, **body}
        assert until(lambda: self.call("POST", path, named) or self.call("GET", f"{path}/{name}"), PATIENCE), name

    def watch(self, path: str, after: int) -> Iterator[Object]:
        """Ends when the stream does, for whatever reason."""
        try:
            with self.send("GET", f"{path}?watch=true&resourceVersion={after}") as response:
                if response.status == 200:
                    yield from map(json.loads, response)
        except BROKEN_CALL:
            return

    def is_ready(self) -> bool:
        try:
            with self.send("GET", "/readyz") as response:
                return response.status == 200
        except BROKEN_CALL:
            return False


class ControlPlane:
    """`api` is an API server as people run it. `direct` has no cache, so the store answers its lists and watches."""

    def __init__(self, programs: Path, members: list[int]) -> None:
        self.programs = programs
        self.running: dict[str, subprocess.Popen[str]] = {}
        make_credentials()
        self.api = self.start_api_server("api", 16443, members)
        self.direct = self.start_api_server("direct", 16444, members, "--watch-cache=false")
        shared = [f"--kubeconfig={write_kubeconfig(self.api)}", "--secure-port=0", *LONG_LEASES]
        self.start("controllers", "kube-controller-manager", f"--flex-volume-plugin-dir={HOME}/plugins", *shared)
        self.start("scheduler", "kube-scheduler", *shared)

        ready = {"type": "Ready", "status": "True"}
        self.api.create("/api/v1/nodes", "machine", {"status": {"capacity": {"pods": "9999"}, "conditions": [ready]}})
        labels = {"app": "idle"}
        pod = {"containers": [{"name": "idle", "image": "idle"}], "tolerations": [{"operator": "Exists"}]}
        # After a failed call a controller may make a pod too many, and delete another. A finalizer keeps it listed.
        template = {"metadata": {"labels": labels, "finalizers": ["example.com/kept"]}, "spec": pod}
        spec = {"replicas": 0, "selector": {"matchLabels": labels}, "template": template}
        self.api.create(DEPLOYMENTS, "idle", {"spec": spec})

    def start(self, name: str, program: str, *flags: str) -> None:
        log = (DISK / f"{name}.log").open("a")
        self.running[name] = launch(self.programs / program, *flags, stdout=log, stderr=log)

    def start_api_server(self, name: str, port: int, members: list[int], *flags: str) -> ApiServer:
        self.start(
            name,
            "kube-apiserver",
            "--etcd-servers=" + ",".join(map(client_url, members)),
            "--bind-address=127.0.0.1",
            "--advertise-address=127.0.0.1",
            # An endpoint of a service may not be on loopback.
            "--endpoint-reconciler-type=none",
            "--service-cluster-ip-range=192.0.2.0/24",
            f"--secure-port={port}",
            f"--tls-cert-file={CERTIFICATE}",
            f"--tls-private-key-file={KEY}",
            f"--token-auth-file={HOME}/tokens",
            "--service-account-issuer=test",
            f"--service-account-key-file={KEY}",
            f"--service-account-signing-key-file={KEY}",
            *flags,
        )
        server = ApiServer(port)
        assert until(server.is_ready, PATIENCE), f"{name} did not become ready"
        return server

    def bound_pods(self) -> set[str]:
        pods = self.direct.insist("GET", PODS)["items"]
        return {pod["metadata"]["uid"] for pod in pods if "nodeName" in pod["spec"]}

    def scale_up(self, replicas: int) -> set[str]:
        """It takes the API server, two controllers and the scheduler. Returns the pods."""
        self.api.insist("PATCH", f"{DEPLOYMENTS}/idle", {"spec": {"replicas": replicas}})
        assert until(lambda: len(self.bound_pods()) >= replicas, PATIENCE), f"{replicas} pods were never bound"
        return self.bound_pods()

    def exited(self) -> list[str]:
        return [name for name, process in self.running.items() if process.poll() is not None]


def make_credentials() -> None:
    HOME.mkdir()
    (HOME / "tokens").write_text(f"{TOKEN},admin,admin,system:masters\n")
    words = "openssl req -x509 -newkey rsa:2048 -nodes -subj /CN=api -addext subjectAltName=IP:127.0.0.1"
    subprocess.run([*words.split(), "-keyout", KEY, "-out", CERTIFICATE], check=True, capture_output=True)


def write_kubeconfig(server: ApiServer) -> str:
    cluster = {"server": f"https://127.0.0.1:{server.port}", "certificate-authority": str(CERTIFICATE)}
    config = {
        "clusters": [{"name": "test", "cluster": cluster}],
        "users": [{"name": "admin", "user": {"token": TOKEN}}],
        "contexts": [{"name": "test", "context": {"cluster": "test", "user": "admin"}}],
        "current-context": "test",
    }
    path = HOME / "kubeconfig"
    path.write_text(json.dumps(config))
    return str(path)
