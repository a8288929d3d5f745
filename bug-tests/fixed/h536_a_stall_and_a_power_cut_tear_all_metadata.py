"""With keepers, the two voters outside a rack of three stall for 0.4 s. The rack then loses power, and tears what it
wrote in its last second. n1 returns.

What happened: n1 has no readable metadata, and waits for a second member of its rack.
What should: promise 5. Writes resume without a person.
"""

import signal
import time

from plumbing import peer_url, until
from plumbing.power import Moment, need
from plumbing.racks import Racks

c = Racks("aaabc", keepers="bc").found()
members = need(c.call(1, "/v3/cluster/member/list", {}).get("members"), "a list of members")
target = next(it["ID"] for it in members if it["peerURLs"] == [peer_url(2)])
c.call(c.leader(), "/v3/maintenance/transfer-leadership", {"targetID": target})
need(until(lambda: c.status(2).get("role") == "leader", 10), "n2 as the leader")
c.write(2, "before")
time.sleep(7)
moment = Moment(c, 1)
c.write_for(2, 0.15)
for number in (signal.SIGSTOP, signal.SIGCONT):
    c.send_signal(number, 4, 5)
    c.write_for(2, 0.4)
c.cut_power(1, 2, 3)
moment.drop_later_writes(tears=True)
c.start(1)
c.judge_whether_it_resumes(4)
