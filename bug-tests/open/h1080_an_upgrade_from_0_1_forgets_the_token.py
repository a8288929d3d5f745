"""A cluster of 0.1 has a token of its own. All are migrated, and drop the flag. Later one is given it again.

What happens: the cluster has gone on with the default token, and refuses the member that has the true one.
What should: that member rejoins.
"""

import json
import signal
import subprocess

from plumbing import SCRATCH, Cluster, caulk, endpoints, judge, until
from plumbing.operating import FIXTURES
from plumbing.power import need

TOKEN = "--initial-cluster-token=old"

subprocess.run(["tar", "-xJf", FIXTURES / "clusters/0.1.tar.xz", "stopped"], cwd=SCRATCH, check=True)
c = Cluster(5, "--migrate", home=SCRATCH / "stopped")
flags = json.loads((c.home / "scene.json").read_text())["flags"]


def start(n: int, *more: str) -> None:
    own = [flag for flag in flags[f"n{n}"] if flag != TOKEN]
    c.start(n, flags=[*own, f"--listen-peer-urls=http://127.0.77.{n}:2380", *more])


for n in c.all:
    secret = c.run_dir(n) / "admin-secret"
    secret.parent.mkdir(mode=0o700)
    secret.touch(mode=0o600)
    secret.write_text("the same on every machine of this cluster")
    start(n)
# Unpacked files are copies of the members' own, which takes a forced recovery.
need(until(lambda: caulk("recover", "--accept-loss", f"--admin-secret-file={secret}", endpoints(*c.all))[0]), "a recovery")
need(until(lambda: set(c.states().values()) == {"serving"}), "a migration")
c.kill(3, how=signal.SIGTERM)
start(3, TOKEN)
judge(not until(lambda: c.status(3).get("leader"), 10), f"n3 says: {c.status(3).get('detail')}")
