"""Authentication is turned on after the last checkpoint. Then every member loses all but its checkpoints.

What happened: anybody could run `caulk recover`, which turned authentication off without a warning.
What should: it takes an administrator, and --accept-auth-off, also after a restart.
"""

from plumbing import Cluster, caulk, endpoints, judge, until

c = Cluster(3, "--fsync-window=0 --retain-bytes=2MB --segment-bytes=1MiB --bcrypt-cost=4").found()
c.write_megabytes(1, 4)
checkpoints = lambda n: [file for file in c.dir(n).glob("checkpoint-*") if file.name[-1].isdigit()]
assert until(lambda: all(checkpoints(n) for n in c.all))
c.turn_authentication_on()
c.cut_power(*c.all)
for n in c.all:
    for file in set(c.dir(n).iterdir()) - set(checkpoints(n)):
        file.unlink()
recover = ["recover", endpoints(*c.all), "--accept-loss"]
for _ in range(2):
    if c.running:
        c.cut_power(*c.all)
    c.start(*c.all)
    assert until(lambda: all(c.state(n) == "lost" for n in c.all))
    if "needs https" not in (said := caulk(*recover)[1]):
        judge(True, f"a stranger is told: {said[-200:]}")
for n in c.all:
    secret = c.run_dir(n) / "admin-secret"
    secret.touch(mode=0o600)
    secret.write_bytes(b"7" * 32)
recover.append(f"--admin-secret-file={secret}")
assert "add --accept-auth-off" in caulk(*recover)[1]
judge(not caulk(*recover, "--accept-auth-off")[0], "an administrator was warned first")
