"""Every member loses its log and its metadata, and keeps its checkpoints.

What happens: the nodes say `blank`, and `caulk recover` finds nothing to keep.
What should: it goes on from the newest checkpoint.
"""

from plumbing import Cluster, caulk, endpoints, judge, until

c = Cluster(3, "--retain-bytes=2MB --segment-bytes=1MiB").found()
assert until(lambda: c.put(1, "key"))
c.write_megabytes(1, 4)
checkpoints = lambda n: [file for file in c.dir(n).glob("checkpoint-*") if file.name[-1].isdigit()]
assert until(lambda: all(checkpoints(n) for n in c.all))
c.cut_power(*c.all)
for n in c.all:
    for file in [*c.dir(n).glob("log-*"), *c.dir(n).glob("meta-*")]:
        file.unlink()
c.start(*c.all)
assert until(lambda: all(c.state(n) for n in c.all))
judge(not caulk("recover", endpoints(*c.all), "--accept-loss")[0], "recover cannot use the checkpoints")
