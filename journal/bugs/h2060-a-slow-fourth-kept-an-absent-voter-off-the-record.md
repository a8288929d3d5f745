# H2060: a slow fourth voter kept an absent one off the record

**Status: fixed.** [An outage of 720 clusters](../where-the-time-goes.md) found it. Release 0.3 has it too, by reading.

**How it showed.** Two of the 39 clusters that had a member down beforehand took no write after the outage, although four members ran. They waited for the fifth. Nothing was lost.

**Cause.** In both, the machine of a fourth voter was so slow that the leader asked for a trio within 3 s of the fifth's failure. A leader called a voter away only if it was the one silent voter and there was
no trio, or one of two. With a trio and just one silent voter it called nobody away, for as long as that lasted. So no record denied the quorum of the three in the rack and the absent one.

**Fix.** A lone silent voter is called away with a trio too, unless it is in that trio. The model's leader always did so, and safety does not depend on the choice.

**Cost.** If that voter returns while the fourth is still slow, it counts only after the fsync window, like any other that was away. So if a member of the trio fails just then, writes can wait for that long.
Commits also wait once for the record to be saved.

**Tests.** Script `away/a_slow_fourth_does_not_keep_an_absent_voter_off_the_record`. Planted bug `no-record-beside-a-slow-voter`.
