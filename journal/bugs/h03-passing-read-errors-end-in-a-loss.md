# H3: Read errors that pass end in a permanent loss

**Status: fixed.** Found by the review of bbff0a6.

**How it showed.** Three nodes lost power, and their reads failed for two seconds after they returned. No byte was damaged, but the cluster
stayed `lost` until somebody ran `caulk recover --accept-loss`.

**Cause.** `metadata::read` gave the same answer for an error as for damage. The start then saved, over four intact copies, that it had no
records and could not tell where its log ended. An unreadable repair journal was emptied in the same way.

**Fix.** The start fails, and is tried again, wherever a read error would decide something that lasts: the metadata, the repair journal,
and a bound on the log's end that would be saved. But a bad sector is cured only by a write, so the node cannot wait for ever. It tells the two
apart by writing a new block and reading it back. A disk that cannot do that is waited for without end. Blocks that stay unreadable for 10 s
on a disk that can are damage, as before.

The first version of this waited for ever on a full disk with bad sectors, since the new block found no room. There, any old file that can be
read now shows that the disk works.

**Cost.** A node with real bad sectors in those places starts 10 s later. Errors that last longer than that, and yet spare a new block, still
count as damage ([H32](h32-long-read-errors-in-some-files-count-as-damage.md)).

**Test.** Scripts `regressions/passing_errors_destroy_no_metadata`, `a_disk_that_can_read_nothing_is_waited_for`,
`bad_blocks_put_a_report_off_only_once`, `bad_blocks_on_a_full_disk_are_not_waited_for_for_ever`,
`a_full_disk_that_can_read_nothing_is_waited_for` and
`metadata_that_stays_unreadable_is_replaced`, and `crates/storage/src/tests/unreadable.rs`.
