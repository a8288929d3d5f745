"""Authentication is turned on. An entry from just before is then ruined on all five, and `caulk recover` goes on without it.

What happens: the entry that turned authentication on is given up too, and nothing says so. Anybody may read and write.
What should: the cluster stays closed, or at the least `recover` says that it will be open.
"""

import time

from plumbing import Cluster, caulk, endpoints, judge, until

c = Cluster(flags="--segment-bytes=1MiB --bcrypt-cost=4").found()
assert c.put(1, "secret", "hush") and c.put(1, "other", "DOOMED")
root = c.turn_authentication_on()
assert c.put(1, "later", token=root) and c.get(1, "secret") is None
time.sleep(1)
c.cut_power(*c.all)
for n in c.all:
    c.ruin(n, b"DOOMED")
c.start(*c.all)
assert until(lambda: all(c.state(n) == "lost" for n in c.all))
for n in c.all:
    secret = c.run_dir(n) / "admin-secret"
    secret.touch(0o600)
    secret.write_text("a secret that only the administrator knows")
succeeded, said = caulk("recover", "--accept-loss", f"--admin-secret-file={secret}", endpoints(*c.all))
assert succeeded or "cannot take part" not in said, said
read = c.get(1, "secret")
judge(read and "authentication" not in said.lower(), f"recover succeeded: {succeeded}. A client with no user reads {read}")
