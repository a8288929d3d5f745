"""Clients show certificates from an authority with critical policies, and from one that may sign only for their URI's domain.

What happens: both are refused, and the log says how to reissue them.
What should: they are served, as by etcd.
"""

import ssl
import urllib.request

from plumbing import SCRATCH, Cluster, judge, until
from plumbing.certified import NEW_KEY, openssl

URL = "https://127.0.0.1:14001"
LEAF = "-addext basicConstraints=CA:FALSE -addext subjectAltName="
AUTHORITIES = {
    "plain": "keyUsage=keyCertSign",
    "certificatePolicies": "certificatePolicies=critical,1.2.3",
    "nameConstraints": "nameConstraints=critical,permitted;URI:a.test",
}


def issue(name, signer, words):
    openssl(f"{NEW_KEY} -keyout {name}.key -out {name}.pem -subj /CN={name} -CA {signer}.pem -CAkey {signer}.key {words}")
    with (SCRATCH / f"{name}.pem").open("a") as chain:
        chain.write((SCRATCH / f"{signer}.pem").read_text())


def is_served(name):
    context = ssl.create_default_context(cafile=SCRATCH / "ca.pem")
    context.load_cert_chain(SCRATCH / f"{name}-client.pem", SCRATCH / f"{name}-client.key")
    try:
        return bool(urllib.request.urlopen(f"{URL}/version", timeout=60, context=context).read())
    except OSError:
        return False


openssl(f"{NEW_KEY} -keyout ca.key -out ca.pem -subj /CN=ca")
issue("node", "ca", f"{LEAF}IP:127.0.0.1")
for name, extension in AUTHORITIES.items():
    issue(name, "ca", f"-addext {extension}")
    issue(f"{name}-client", name, f"{LEAF}URI:spiffe://a.test/app")
files = {"cert": "node.pem", "key": "node.key", "trusted-ca": "ca.pem"}
c = Cluster(1)
c.start(1, flags=[f"--listen-client-urls={URL}", *(f"--{kind}-file={SCRATCH}/{file}" for kind, file in files.items())])
assert until(lambda: is_served("plain"))
refused = [name for name in AUTHORITIES if not is_served(name)]
# The log holds back a second refusal that comes so soon.
assert not refused or until(lambda: refused[0] in c.log(1).read_text()), "the log gives no advice"
judge(bool(refused), f"refused for their authority's {refused}")
