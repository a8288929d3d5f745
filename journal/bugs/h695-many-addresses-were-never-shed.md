# H695: clients at many addresses took a member past its stated memory

**Status: fixed.** A test of the stated sizes found it.

**How it showed.** One rack's syncs took 300 ms, and 200 addresses sent the usual 8,000 writes a second. Over 40,000 calls waited in each of two members, and the leader passed the 680 MB that it was to be given, by 50 to 120.

**Cause.** An address's room shrinks by the size of each request that ends late. Each had 6,144 places and used 200, so it would have taken minutes to shed anything. And each kept 256.

**Fix.** The addresses that are late shrink together: as many times faster as there are of them, and down to 4,096 places in all, or 16 each. An address that is not late loses nothing. With that alone the leader's peak was 640 to 681 MB.
Slow commits excused 6 s of each wait, so 50,000 calls had gathered before any was late. They now excuse nothing while over 24,576 requests are in the node, which is what one address may have. The peaks were
then 524 and 544 MB.

One fixed limit for the node was not built. It would have to hold the writes of a failover, which are as many.

**Cost.** After an overload or a long outage, each of many addresses gets `too many requests` sooner, until prompt answers have given its room back.

**Test.** `many_sources_that_are_late_shrink_together_and_one_that_is_not_keeps_its_room`.
