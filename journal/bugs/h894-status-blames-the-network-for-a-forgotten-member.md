# H894: `caulk status` blamed the network for a member that was not restored

**Status: fixed.** Who found it was not recorded.

**How it showed.** Two of three members were restored, and the third ran on its old disk. `caulk status` said to check the network.

**Cause.** It spoke of the restore only if no member had a log. Otherwise any wait for members that answer was put down to the peer links.

**Fix.** If an awaited member holds a restored backup, it says so, and how to go on with either cluster.

**Cost.** None.

**Test.** [`h894_status_blames_the_network_for_a_forgotten_member`](../../bug-tests/fixed/h894_status_blames_the_network_for_a_forgotten_member.py).
