"""Authentication is on, and the healer has the administrator's certificate. The spare's machine has a member of another cluster.

The healer must replace a dead voter, as it does with `CAULK_USER`.
"""

import json
import os
import urllib.request

from plumbing import DISK, SCRATCH, caulk, judge, until
from plumbing.authorities import context, install, issue, make_authority, pem
from plumbing.healing import Healing, three_racks
from plumbing.power import need


def call(member, path, body=None):
    url = f"https://{member['machine']}:{member['client_port']}{path}"
    data = None if body is None else json.dumps(body).encode()
    return json.load(urllib.request.urlopen(url, data, timeout=20, context=context("machine")))


f = Healing(three_racks(2), {name: {"voters": 3, "keepers": 0} for name in ("billing", "other")})
make_authority("ca")
install("trusted.pem", pem("ca"))
issue("machine", "ca", 1, *(f"127.0.{rack}.{n}" for rack in (1, 2, 3) for n in (1, 2)))
issue("root", "ca", 2)
f.file["tls"] = {"ca": f"{SCRATCH}/ca.pem", "cert": f"{SCRATCH}/machine.pem", "key": f"{SCRATCH}/machine.key"}
f.plan()
f.start_units()
os.environ.update(CAULK_CERT=f"{SCRATCH}/root.pem", CAULK_KEY=f"{SCRATCH}/root.key")
need(until(lambda: caulk("fleet", "apply", "--found")[0]) and caulk("fleet", "status", "--wait=30s")[0], "a healthy fleet")
for cluster in f.clusters().values():
    for path, body in [
        ("user/add", {"name": "root", "password": "root"}),
        ("role/add", {"name": "root"}),
        ("user/grant", {"user": "root", "role": "root"}),
        ("enable", {}),
    ]:
        call(cluster["members"][0], f"/v3/auth/{path}", body)
spare = f.spare()["machine"]
need(spare in f.machines(cluster="other"), "another cluster on the spare's machine")
dead = f.beside_the_spare()
f.stop(dead, how=9)
f.start_healer()
stays = next(record for machine, record in f.machines().items() if machine != dead)
has_begun = until(lambda: any(f"//{spare}:" in it["address"] for it in call(stays, "/status")["members"]), 90)
judge(not has_begun, f"the healer's last words: {(DISK / 'healer.log').read_text().splitlines()[-1]}")
