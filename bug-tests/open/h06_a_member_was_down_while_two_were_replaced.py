"""n5 is down while n6 and n7 replace n1 and n2. Then n3 and n4 fail, and n5 starts with the flags that it always had.

What happens: n5 refuses n6 and n7, of which it has not heard, so three healthy voters take no write.
What should: promise 5.
"""

import time

from plumbing import CAULK, Cluster, endpoints, initial_cluster, judge, launch, peer_url, until

c = Cluster().found()
time.sleep(3)
c.kill(5)
members = list(c.all)
for old, new in [(1, 6), (2, 7)]:
    replace = launch(CAULK, "replace", f"n{old}", f"--peer-url={peer_url(new)}", endpoints(3, 4))
    time.sleep(1)
    members.append(new)
    c.start(new, flags=["--initial-cluster-state=existing", initial_cluster(*members)])
    assert replace.wait() == 0
    c.kill(old)
    members.remove(old)
assert until(lambda: c.put(6, "key") and c.is_healthy())
time.sleep(5)
c.kill(3, 4)
c.start(5)
seconds = c.seconds_to_write(6)
judge(seconds > 30, f"no write for {seconds:.0f} s: {c.states()}. {c.log(5).read_text().splitlines()[-1]}")
