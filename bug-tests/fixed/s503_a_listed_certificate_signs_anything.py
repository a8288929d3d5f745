"""One table of chains is shown to caulk and to a real etcd, on the client port and on the peer port.

What happened: any certificate in the trusted file could sign any other, the administrator's too, whatever it said of itself.
What should: caulk accepts the same chains as etcd.
"""

import socket
import ssl

from plumbing import SCRATCH, Cluster, client_url, judge, peer_url, until
from plumbing.certified import openssl
from plumbing.etcd import ETCD, start_etcd

CA, LEAF = "basicConstraints=critical,CA:TRUE", "basicConstraints=CA:FALSE"
UNKNOWN = "1.2.3.4=critical,ASN1:NULL"
ANY = "extendedKeyUsage=anyExtendedKeyUsage"
YEARS = {"early": (2090, 2099), "expired": (2001, 2002)}
# Each chain begins with the certificate that is trusted. That signs itself, and each other is signed by the one before.
GOOD = {
    "plain": [CA, LEAF],
    "pinned": [LEAF],
    "pinned-and-marked-as-an-authority": [CA],
    "three-levels": [f"{CA},pathlen:1 keyUsage=keyCertSign", f"{CA},pathlen:0 keyUsage=keyCertSign", LEAF],
    "root-for-clients": [f"{CA} extendedKeyUsage=clientAuth", LEAF],
    "root-for-any-use": [f"{CA} {ANY}", LEAF],
    "middle-for-any-use": [CA, f"{CA} {ANY}", LEAF],
    "leaf-for-any-use": [CA, f"{LEAF} {ANY}"],
    "root-with-an-address": [f"{CA} authorityInfoAccess=critical,caIssuers;URI:http://a.test", LEAF],
}
BAD = {
    "pinned-signs": [LEAF, LEAF],
    "pinned-signs-an-authority": [LEAF, CA, LEAF],
    "unmarked-signs": ["extendedKeyUsage=clientAuth", LEAF],
    "leaf-signs": [CA, LEAF, LEAF],
    "past-the-roots-length": [f"{CA},pathlen:0", CA, LEAF],
    "past-the-middles-length": [CA, f"{CA},pathlen:0", CA, LEAF],
    "root-may-not-sign": [f"{CA} keyUsage=digitalSignature", LEAF],
    "middle-may-not-sign": [CA, f"{CA} keyUsage=digitalSignature", LEAF],
    "name-excluded": [f"{CA} nameConstraints=critical,excluded;DNS:a.test", f"{LEAF} subjectAltName=DNS:a.test"],
}
for flaw, words in {"servers": "extendedKeyUsage=serverAuth", "unknown": UNKNOWN, **{it: it for it in YEARS}}.items():
    BAD[f"{flaw}-root"] = [f"{CA} {words}", LEAF]
    BAD[f"{flaw}-middle"] = [CA, f"{CA} {words}", LEAF]
    BAD[f"{flaw}-leaf"] = [CA, f"{LEAF} {words}"]
    BAD[f"{flaw}-pinned"] = [f"{LEAF} {words}"]
# The library stops at a use that it does not know. That must hide no other flaw.
BAD |= {f"{name}-any": [*it[:-1], f"{ANY} {it[-1]}"] for name, it in BAD.items() if "extendedKeyUsage" not in it[-1]}
BAD["servers-leaf-below-any"] = [CA, f"{CA} {ANY}", f"{LEAF} extendedKeyUsage=serverAuth"]


def issue(name, chain):
    """Writes NAME.pem and NAME.key for the last of the chain, and returns the first."""
    made = []
    for level, words in enumerate(map(str.split, chain)):
        own, above = f"{name}.{level}", f"{name}.{level - 1}"
        start, end = YEARS.get(words[-1], (2001, 2099))
        (SCRATCH / "extensions").write_text("\n".join(word for word in words if word not in YEARS))
        (SCRATCH / "issued").write_text("")
        openssl(f"req -newkey ec -pkeyopt ec_paramgen_curve:P-256 -nodes -keyout {own}.key -subj /CN={own} -out request")
        signer = f"-cert {above}.pem -keyfile {above}.key" if level else f"-selfsign -keyfile {own}.key"
        dates = f"-startdate {start}0101000000Z -enddate {end}0101000000Z"
        openssl(f"ca -batch -notext -config ca.cnf -extfile extensions -in request -out {own}.pem {signer} {dates}")
        made.append((SCRATCH / f"{own}.pem").read_text())
    (SCRATCH / f"{own}.key").rename(SCRATCH / f"{name}.key")
    (SCRATCH / f"{name}.pem").write_text("".join(reversed(made[1:] or made)))
    return made[0]


def accepts(port, name):
    context = ssl.create_default_context(cafile=SCRATCH / "trusted.pem")
    # In TLS 1.3 a client's handshake ends before its certificate has been judged.
    context.maximum_version = ssl.TLSVersion.TLSv1_2
    context.load_cert_chain(SCRATCH / f"{name}.pem", SCRATCH / f"{name}.key")
    try:
        with context.wrap_socket(socket.create_connection(("127.0.0.1", port), 60), server_hostname="127.0.0.1"):
            return True
    except (ssl.SSLError, ConnectionError):
        return False


(SCRATCH / "ca.cnf").write_text(
    "[ca]\ndefault_ca=it\n[it]\ndatabase=issued\nnew_certs_dir=.\nserial=serial\nrand_serial=yes\ndefault_md=sha256\n"
    "policy=names\n[names]\ncommonName=supplied\n"
)
chains = {"node": [CA, f"{LEAF} subjectAltName=IP:127.0.0.1"], **GOOD, **BAD}
(SCRATCH / "trusted.pem").write_text("".join(issue(*it) for it in chains.items()))
files = {"cert": "node.pem", "key": "node.key", "trusted-ca": "trusted.pem"}
tls = [f"--{side}{kind}-file={SCRATCH}/{file}" for side in ("", "peer-") for kind, file in files.items()]
PORTS = {"caulk's client port": 14001, "caulk's peer port": 14002, "etcd's client port": 14003, "etcd's peer port": 14004}
urls = [f"https://127.0.0.1:{port}" for port in PORTS.values()]
c = Cluster(1)
c.start(1, flags=[*tls, f"--listen-client-urls={urls[0]}", f"--listen-peer-urls={urls[1]}", f"--initial-cluster=n1={urls[1]}"])
start_etcd(c, *tls, f"--listen-client-urls={client_url(ETCD)},{urls[2]}", f"--listen-peer-urls={peer_url(ETCD)},{urls[3]}")
assert until(lambda: all(accepts(port, "plain") for port in PORTS.values()))
wrong = [f"{name} on {what}" for what, port in PORTS.items() for name in GOOD | BAD if accepts(port, name) != (name in GOOD)]
judge(bool(wrong), f"of {len(GOOD | BAD)} chains, these were judged wrongly: {wrong}")
