"""A member whose flags name nobody else has only its checkpoints left, and reboots before its peers are back.

What happened: it took itself for the only voter, reported a loss, and `caulk recover` on it made a second cluster.
What should: it is blank, unless it is told that the list is that of the existing cluster.
"""

from plumbing import Cluster, caulk, endpoints, judge, peer_url, until

c = Cluster(3, "--fsync-window=0 --retain-bytes=2MB --segment-bytes=1MiB --bcrypt-cost=4").found()
c.write_megabytes(1, 4)
checkpoints = lambda n: [file for file in c.dir(n).glob("checkpoint-*") if file.name[-1].isdigit()]
assert until(lambda: all(checkpoints(n) for n in c.all))
c.cut_power(*c.all)
for file in [*c.dir(1).glob("log-*"), *c.dir(1).glob("meta-*")]:
    file.unlink()
alone = f"--initial-cluster=n1={peer_url(1)}"
for flags in [["--initial-cluster=", "--initial-cluster-state=existing"], [alone]]:
    c.start(1, flags=flags)
    assert until(lambda: c.state(1) in ("blank", "lost"))
    if caulk("recover", endpoints(1), "--accept-loss")[0] or c.state(1) != "blank":
        judge(True, f"with {flags} it took itself for the only voter")
    c.cut_power(1)
c.start(1, flags=[alone, "--initial-cluster-state=existing"])
judge(not until(lambda: c.state(1) == "lost"), f"told that it is the only member, it is {c.state(1)}")
