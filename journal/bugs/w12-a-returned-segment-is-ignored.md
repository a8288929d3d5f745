# W12: A segment that is put back is ignored

**Status: fixed.** Found by the review of bbff0a6.

**How it showed.** The last copy of an entry was in a file that had been moved away. It was moved back, but the cluster stayed `lost`, and
`caulk recover` offered to give the entry up.

**Cause.** The node had made a new file for that segment. The old one was recycled, so its name differed, and `Segments::relist` keeps only the
name that sorts first.

**Fix.** Each start, and so each search before a loss is reported, repairs the log from the files that were passed over (`storage/salvage.rs`).
That includes a segment copied from a peer. It takes only entries of the chain in the metadata or the memo, and overwrites no other entry, since
an old file may hold entries that were cut.

**Cost.** None without such a file. An entry that neither chain names is not taken: for that, stop the node and move the replacement out.

**Test.** In storage, `a_segment_that_is_put_back_beside_its_replacement_gives_back_the_entries_of_the_chain`.
