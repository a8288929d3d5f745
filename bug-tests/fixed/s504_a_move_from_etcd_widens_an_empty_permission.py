"""A role of etcd has permissions that start at the empty key, which allow nothing there. It is restored, and it is imported.

What happened: in caulk the role allowed every key, and nothing said so.
What should: it allows what it did, and both commands name what they leave out.
"""

import base64
import json

from plumbing import (
    SCRATCH,
    Cluster,
    b64,
    caulk,
    endpoints,
    initial_cluster,
    judge,
    peer_url,
    until,
)
from plumbing.etcd import ETCD, start_etcd


def readable(n):
    assert until(lambda: "header" in c.call(n, "/v3/auth/user/changepw", {"name": "app", "password": "app"}))
    assert "header" in c.call(n, "/v3/auth/enable", {})
    token = c.call(n, "/v3/auth/authenticate", {"name": "app", "password": "app"})["token"]
    return [key for key in ("a", "own", "z") if c.get(n, key, token=token) is not None]


def restored(file):
    """What `restore` says, and what the user can read."""
    where = [f"--data-dir={c.dir(1)}", f"--run-dir={c.run_dir(1)}", f"--initial-advertise-peer-urls={peer_url(1)}"]
    done, said = caulk("restore", file, "--name=n1", initial_cluster(1), *where)
    assert done
    c.start(1)
    keys = readable(1)
    c.cut_power(1)
    c.wipe(1)
    return said, keys


c = Cluster(1)
start_etcd(c)
for name in "root", "app":
    assert "header" in c.call(ETCD, "/v3/auth/role/add", {"name": name})
    assert "header" in c.call(ETCD, "/v3/auth/user/add", {"name": name, "password": name})
    assert "header" in c.call(ETCD, "/v3/auth/user/grant", {"user": name, "role": name})
for key, end in ("", "\0"), ("", "m"), ("own", ""):
    permission = {"permType": "READWRITE", "key": b64(key), "range_end": b64(end)}
    assert "header" in c.call(ETCD, "/v3/auth/role/grant", {"name": "app", "perm": permission})
pieces = c.send(ETCD, "/v3/maintenance/snapshot", {})
(SCRATCH / "snapshot").write_bytes(b"".join(base64.b64decode(json.loads(it)["result"]["blob"]) for it in pieces))
done, import_said = caulk("import", SCRATCH / "import", endpoints(ETCD))
assert done and readable(ETCD) == ["own"]

(restore_said, after_restore), (_, after_import) = restored(SCRATCH / "snapshot"), restored(SCRATCH / "import")
named = ['role "app" allow nothing in etcd' in said for said in (restore_said, import_said)]
is_right = after_restore == after_import == ["own"] and all(named)
judge(not is_right, f"it reads {after_restore} after a restore, and {after_import} after an import; named: {named}")
