# W39: damage passed for entries that were skipped

**Status: fixed.** Who found it was not recorded.

**How it showed.** In a script, a member fetched an entry that it had [skipped](h05-a-lagging-member.md), crashed, and lost that segment. After
its restart it served, and so could vote. That breaks promise 4. No write was lost: no commit had counted on that copy.

**Cause.** A fetch brought about no save, so the metadata went on calling the entry skipped until something else did. And a boot believed that
record from any copy of the metadata, however old. The simulator's oracle excused both.

**Fix.** The metadata is saved before skipped entries are written. A boot that cannot read the copy which takes those saves, or finds
files that were put back, takes nothing for skipped. The oracle's excuse is gone.

**Cost.** One more sync for each fetch of what was skipped. So that the usual outage does not pay that, a gap of up to 8 MiB is no longer skipped, but fetched
before the node votes. A node that loses that copy of its metadata while it catches up must fetch all the rest before it votes.

**Tests.** [`what_was_just_fetched_is_not_skipped`](../../crates/sim/scripts/catching_up/what_was_just_fetched_is_not_skipped) and
[`an_older_copy_of_the_metadata_skips_nothing`](../../crates/sim/scripts/catching_up/an_older_copy_of_the_metadata_skips_nothing).
