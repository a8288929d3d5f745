"""A user is deleted while n3 is down. The other two disks are then lost, and an administrator recovers.

What happens: that user can sign in again.
What should: it stays deleted.
"""

from plumbing import SCRATCH, caulk, endpoints, judge, until
from plumbing.power import need, needing
from plumbing.racks import Racks

with needing("a cluster with users"):
    c = Racks("---", flags="--fsync-window=0 --bcrypt-cost=4").found()
    eve = {"name": "eve", "password": "eve"}
    need("header" in c.call(1, "/v3/auth/user/add", eve), "a user")
    token = c.turn_authentication_on()
    need(until(lambda: c.status(3).get("auth_enabled")), "authentication on n3")
    c.cut_power(3)
    need(until(lambda: c.put(1, "key", token=token)), "a write")
    need("header" in c.call(1, "/v3/auth/user/delete", {"name": "eve"}, token=token, timeout=30), "a deletion")
c.cut_power(1, 2)
c.wipe(1, 2)
c.start(*c.all)
need(until(lambda: all(c.states().values())), "three members that run")
for secret in [SCRATCH / "secret", *(c.run_dir(n) / "admin-secret" for n in c.all)]:
    secret.touch(0o600)
    secret.write_bytes(bytes(range(32)))
flags = ["--accept-loss", "--accept-auth-off", f"--admin-secret-file={SCRATCH / 'secret'}", endpoints(*c.all)]
need(until(lambda: caulk("recover", *flags)[0]), "a recovery")
signs_in = lambda who: "token" in c.call(3, "/v3/auth/authenticate", {"name": who, "password": who}, timeout=30)
need(until(lambda: signs_in("root")), "a token for root")
judge(signs_in("eve"), "a deleted user signs in")
