"""One plan drains every machine of a cluster, its keepers' too. Each machine has its own certificate.

Without the fix: the new keepers know only the removed voters, and refuse the new ones.
What should: `apply` ends well.
"""

import os

from plumbing import SCRATCH, caulk, judge
from plumbing.certified import NEW_KEY, openssl
from plumbing.fleet import Fleet

f = Fleet({f"r{r}": f"127.0.{r}.[1-4]" for r in (1, 2, 3, 4)}, {"billing": {"voters": 3}})
openssl(f"{NEW_KEY} -keyout ca.key -out ca.pem -subj /CN=ca")
signed = "-CA ca.pem -CAkey ca.key -addext basicConstraints=CA:FALSE"
openssl(f"{NEW_KEY} -keyout root.key -out root.pem -subj /CN=root {signed}")
for ip in (f"127.0.{r}.{m}" for r in (1, 2, 3, 4) for m in (1, 2, 3, 4)):
    os.mkdir(ip)
    openssl(f"{NEW_KEY} -keyout {ip}/m.key -out {ip}/m.pem -subj /CN={ip} {signed} -addext subjectAltName=IP:{ip}")
f.file["tls"] = {"ca": f"{SCRATCH}/ca.pem", "cert": "/var/lib/m.pem", "key": "/var/lib/m.key"}
os.environ.update(CAULK_CERT="root.pem", CAULK_KEY="root.key")
f.settings["fsync-window"] = "300ms"
f.found()
f.plan(retire=dict.fromkeys([*f.machines(), *f.machines("keepers")], "drain"))
f.start_units()
is_done, said = caulk("fleet", "apply", "--wait=30s")
judge(not is_done, said)
