"""Two voters are down. The other three lose power and drop a write, which both keepers hold. All five voters return at
new addresses, and the keepers keep their old flags.

What happens: `caulk recover` gives the write up, and does not say that neither keeper answered.
What should: promise 1. It keeps the write, or refuses.
"""

import time

from plumbing import caulk, endpoints, judge, until
from plumbing.power import Moment, need
from plumbing.racks import Racks

c = Racks("aaabc", keepers="de").found()
c.kill(4, 5)
c.write_for(1, 8)
leader = c.leader()
time.sleep(5)
moment = Moment(c, 1, 2, 3)
c.write(leader, "precious")
c.cut_power(1, 2, 3)
moment.drop_later_writes()
need(c.holds(c.keepers[0], b"precious"), "a copy on a keeper")
moved = c.new_addresses(*c.all)
c.start(*moved)
time.sleep(15)
recovered = until(lambda: caulk("recover", "--accept-loss", endpoints(*moved))[0], 15)
read = recovered and c.resumes(21) and c.get(21, "precious")
judge(read == [], f"a key that running keepers held reads as {read}")
