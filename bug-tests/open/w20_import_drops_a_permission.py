"""etcd can hold one range twice in a role, if another range has the same first key. It then allows what either allows.

What happens: `caulk import` keeps only the last of the two, so the role can no longer write.
What should: it keeps the union.
"""

from plumbing import SCRATCH, Cluster, b64, caulk, endpoints, judge, until
from plumbing.etcd import ETCD, start_etcd


def kinds(n):
    return [it.get("permType", "READ") for it in c.call(n, "/v3/auth/role/get", {"role": "app"})["perm"]]


c = Cluster(1)
start_etcd(c)
c.call(ETCD, "/v3/auth/role/add", {"name": "app"})
for kind, end in [("READ", "/a0"), ("WRITE", "/a/m"), ("READ", "/a/m")]:
    permission = {"permType": kind, "key": b64("/a/"), "range_end": b64(end)}
    c.call(ETCD, "/v3/auth/role/grant", {"name": "app", "perm": permission})
assert "WRITE" in kinds(ETCD)
assert caulk("import", SCRATCH / "file", endpoints(ETCD))[0] and c.restore(1, SCRATCH / "file")
c.start(1)
assert until(c.is_healthy)
judge(set(kinds(1)) == {"READ"}, f"etcd has {kinds(ETCD)}, and caulk has {kinds(1)}")
