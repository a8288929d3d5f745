"""Certificate authorities with lists of revoked certificates, and a node that goes by them."""

import ssl
import urllib.request
from http.client import HTTPException

from .certified import NEW_KEY, openssl
from .cluster import Cluster
from .machine import SCRATCH

URL = "https://127.0.0.1:14001"


def make_authority(name: str) -> None:
    openssl(f"{NEW_KEY} -keyout {name}.key -out {name}.pem -subj /CN={name}")


def issue(name: str, authority: str, serial: int, *hosts: str) -> None:
    names = ",".join(f"IP:{host}" for host in hosts or ["127.0.0.1"])
    openssl(f"{NEW_KEY} -keyout {name}.key -out {name}.pem -subj /CN={name} -CA {authority}.pem -CAkey {authority}.key "
            f"-set_serial {serial} -addext basicConstraints=CA:FALSE -addext subjectAltName={names}")


def pem(name: str) -> str:
    return (SCRATCH / f"{name}.pem").read_text()


def revocations(authority: str, *revoked: str) -> str:
    (SCRATCH / "index").write_text("")
    (SCRATCH / "ca.cnf").write_text("[ca]\ndefault_ca=ours\n[ours]\ndatabase=index\ndefault_md=sha256\ndefault_crl_days=2\n")
    for step in [*(f"-revoke {name}.pem" for name in revoked), "-gencrl -out list.pem"]:
        openssl(f"ca -config ca.cnf -cert {authority}.pem -keyfile {authority}.key {step}")
    return pem("list")


def install(file: str, text: str) -> None:
    (SCRATCH / "next").write_text(text)
    (SCRATCH / "next").rename(SCRATCH / file)


def start_node(*flags: str) -> Cluster:
    """It shows `node.pem`, trusts `trusted.pem`, and has the lists in `revoked.pem`."""
    files = {"cert": "node.pem", "key": "node.key", "trusted-ca": "trusted.pem", "client-crl": "revoked.pem"}
    cluster = Cluster(1)
    cluster.start(1, flags=[f"--listen-client-urls={URL}", *(f"--{it}-file={SCRATCH}/{files[it]}" for it in files), *flags])
    return cluster


def context(client: str) -> ssl.SSLContext:
    made = ssl.create_default_context(cafile=SCRATCH / "trusted.pem")
    made.load_cert_chain(SCRATCH / f"{client}.pem", SCRATCH / f"{client}.key")
    return made


def is_served(client: str) -> bool:
    try:
        return bool(urllib.request.urlopen(f"{URL}/version", timeout=20, context=context(client)).read())
    except (OSError, HTTPException):
        return False
