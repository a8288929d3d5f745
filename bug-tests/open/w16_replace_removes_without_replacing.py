"""`caulk replace n3` is given the wrong --peer-url: first n3's own, and then n4's.

What happens: it says "Replaced" both times. The first does nothing, and the second removes n3 and adds nobody.
What should: it refuses, and changes nothing.
"""

from plumbing import Cluster, caulk, endpoints, judge, peer_url

c = Cluster().found()
c.kill(3)
replace = ["replace", "n3", "--timeout=10s", endpoints(1, 2, 4, 5)]
succeeded = [caulk(*replace, f"--peer-url={peer_url(n)}")[0] for n in (3, 4)]
members = [member["name"] for member in c.status(1)["members"]]
judge(any(succeeded) or len(members) != 5, f"it succeeded: {succeeded}. The members are {members}")
