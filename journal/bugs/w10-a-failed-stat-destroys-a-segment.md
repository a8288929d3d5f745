# W10: One failed `stat` destroys a segment

**Status: fixed.** Found by the review of bbff0a6.

**How it showed.** An entry was intact on one node only. As that node started, the `stat` of its segment failed once. It renamed an empty
file over the segment, and the cluster was `lost` for good.

**Cause.** `Directory::list` left out a file that it could not measure, whatever the error. `Writer::install` trusted the listing, and a
rename replaces.

**Fix.** Only a file that is not found is left out. Any other error fails the listing, and the node opens its disk again. The listing
follows symbolic links, as opening does. And no file is given a segment's name without a look at whether one has it, which also covers a
segment that a person puts back under a running node. The same mistake let a checkpoint that `caulk recover` set aside replace an earlier
one of the same index. It now gets a name of its own.

**Cost.** One more `open` for each segment. A file whose `stat` fails for good keeps its node out of service, and `/status` names it.

**Test.** In storage, `a_file_that_cannot_be_measured_fails_the_listing`, `a_segment_that_the_start_did_not_see_is_never_replaced` and
`a_checkpoint_that_is_given_up_replaces_no_earlier_one_of_the_same_index`.
