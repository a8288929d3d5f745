"""n3's disk is put back to an image from before authentication was turned on. After an outage it is the first to start, with a
plain-text port. A stranger starts a blank node under n2's name, and runs `caulk recover` on the two. Then n1 and n2 return.

They go on without n3. They used to follow it, and set aside the users and all later writes.
"""

import shutil

from plumbing import SCRATCH, Cluster, caulk, endpoints, initial_cluster, judge, until

c = Cluster(3, "--fsync-window=1s --bcrypt-cost=4").found()
assert c.put(1, "key", "old")
assert until(lambda: c.get(3, "key"))
c.cut_power(3)
shutil.copytree(c.dir(3), SCRATCH / "image")
c.start(3)
assert until(lambda: c.put(1, "again") and c.is_healthy())
assert c.put(1, "key", "new", token=c.turn_authentication_on())
c.cut_power(3)
c.kill(1, 2)
for file in c.dir(3).iterdir():
    if not (SCRATCH / "image" / file.name).exists():
        file.unlink()
shutil.copytree(SCRATCH / "image", c.dir(3), dirs_exist_ok=True)
c.start(3)

stranger = Cluster(3, "--fsync-window=1s", home=SCRATCH / "stranger")
stranger.home.mkdir()
stranger.start(4, flags=["--name=n2", initial_cluster(1, 3, 4).replace("n4=", "n2=")])
assert until(lambda: c.state(3) == "waiting" and stranger.state(4))
assert until(lambda: caulk("recover", "--accept-loss", endpoints(3, 4))[0], 60)
c.start(1, 2)


def read():
    """As root, if there is still such a user."""
    token = c.call(1, "/v3/auth/authenticate", {"name": "root", "password": "root"}).get("token")
    return c.get(1, "key", token=token)


value = until(read, 60)
assert value
judge(value != ["new"] or c.get(1, "key"), f"n1 has {value}")
