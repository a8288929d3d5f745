"""n1 is at 127.0.0.1. `caulk replace` is asked to put another member at `localhost`.

Without the fix: it adds the learner without a word.
What should: it says that the two would share a machine, as it does when the names are the same.
"""

from plumbing import CAULK, SCRATCH, Cluster, endpoints, judge, launch, until
from plumbing.power import need

urls = {n: f"http://127.0.0.{n}:2380" for n in (1, 2, 3)}
c = Cluster(3, "--initial-cluster=" + ",".join(f"n{n}={url}" for n, url in urls.items()))
for n, url in urls.items():
    c.start(n, flags=[f"--listen-peer-urls={url}"])
c.init()
said = SCRATCH / "said"
with said.open("w") as file:
    launch(CAULK, "replace", "n3", "--peer-url=http://localhost:2390", endpoints(*c.all), stdout=file, stderr=file)
need(until(lambda: c.has_members(1, 4)), "a learner")
judge("same machine" not in said.read_text(), f"replace says: {said.read_text()}")
