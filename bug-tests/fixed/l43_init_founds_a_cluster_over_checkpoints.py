"""Every member loses its log and its metadata, and keeps its checkpoints.

What happened: `caulk init` founded an empty cluster, which deleted them.
What should: it refuses.
"""

from plumbing import Cluster, caulk, endpoints, judge, until

c = Cluster(3, "--retain-bytes=2MB --segment-bytes=1MiB").resuming().found()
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
judge(caulk("init", endpoints(*c.all))[0], "an empty cluster was founded over the checkpoints")
