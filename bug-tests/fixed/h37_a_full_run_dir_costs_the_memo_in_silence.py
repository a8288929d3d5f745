"""Something fills the memory that holds the memos: n1's once it has started, and n2's before.

What happened: both ran without a memo and said nothing, so that a crash counted as a power loss.
What should: n1 has reserved its room. n2 says that it has none, in its log and in `caulk status`.
"""

import contextlib

from plumbing import Cluster, caulk, endpoints, judge, mount, until


def fill(n):
    with contextlib.suppress(OSError):
        (c.run_dir(n) / "something-else").write_bytes(bytes(2 << 20))


c = Cluster(3)
for n in (1, 2):
    mount(c.run_dir(n), megabytes=1)
fill(2)
c.start(*c.all)
assert until(lambda: c.state(1))
fill(1)
c.init()
assert until(lambda: c.put(1, "key"))
logged = until(lambda: "cannot keep its memo" in c.log(2).read_text(), 10)
said = caulk("status", endpoints(*c.all))[1]
lacking = [n for n in c.all if f"n{n} cannot keep its memo" in said]
judge(lacking != [2] or not logged, f"`caulk status` warns of {lacking}, and n2 has logged it: {logged}")
