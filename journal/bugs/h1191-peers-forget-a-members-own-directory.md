# H1191: peers forgot a member's own directory

**Status: fixed.** The fix of [W796](w796-a-member-and-its-image-both-count.md) caused it, and a test of that fix found it. No release has it.

**How it showed.** n3's third disk is in a machine whose clock is ten minutes slow. It is admitted, and restarts in a new container. It stayed `recovering` beside
healthy peers, until it was restarted with a right clock. After two boots without its mount, by a clock that was a day fast, not even that helped.

**Cause.** A peer kept the incarnations of two directories for each member: those that began last, by the wall clock. It dropped the third as it heard of it, so
the move never aged.

**Fix.** A peer never forgets the incarnation of the directory that the configuration names.

**Cost.** None is known.

**Tests.** [`h1191_peers_forget_a_directory_whose_clock_is_slow`](../../bug-tests/fixed/h1191_peers_forget_a_directory_whose_clock_is_slow.py) and
[`h1191_peers_forget_a_members_own_directory`](../../bug-tests/fixed/h1191_peers_forget_a_members_own_directory.py).
