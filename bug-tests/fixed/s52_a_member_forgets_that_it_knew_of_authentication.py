"""n3's file system can make no more files when authentication is turned on. Then all lose power, and a stranger asks n3 what
it holds, which is the first step of `caulk recover`.

The command waits until n3 has recorded that it knows. n3 used to say so at once, forgot it with the power, and obeyed anybody.
"""

import subprocess

from plumbing import Cluster, caulk, endpoints, judge, mount, until


def enable():
    """A call that timed out may have worked all the same, and root can then sign in."""
    is_on = "token" in c.call(1, "/v3/auth/authenticate", {"name": "root", "password": "root"})
    return is_on or "header" in c.call(1, "/v3/auth/enable", {}, timeout=4)


def allow_files(count):
    """In a user namespace, the options that `mount` would repeat are refused."""
    subprocess.run(["mount", "--options-mode=ignore", "-o", f"remount,nr_inodes={count}", c.dir(3)], check=True)


c = Cluster(3, "--fsync-window=200ms --segment-bytes=1MiB --bcrypt-cost=4").resuming()
mount(c.dir(3), megabytes=100)
allow_files(100)
c.found()
for path, body in [
    ("user/add", {"name": "root", "password": "root"}),
    ("role/add", {"name": "root"}),
    ("user/grant", {"user": "root", "role": "root"}),
]:
    assert until(lambda: "header" in c.call(1, f"/v3/auth/{path}", body)), path
assert until(lambda: c.get(3, "key") is not None)
try:
    for number in range(100):
        (c.dir(3) / f"filler-{number}").touch()
except OSError:
    pass
if not enable():
    allow_files(200)
    assert until(enable, 60)
c.cut_power(*c.all)
allow_files(200)
c.start(3)
assert until(lambda: c.state(3) == "waiting")
_, said = caulk("recover", endpoints(3))
judge("authentication is on" not in said, said)
