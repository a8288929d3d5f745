# H32: Read errors that last over 10 s, and spare a new block, cost intact metadata

**Status: fixed.** Who found it was not recorded.

**How it showed.** Three nodes lost power. One returned, and for 15 s could read no copy of its metadata, while the rest of its disk worked.
It saved over the four intact copies, and the cluster waited for the other two, even after the errors had passed. No write is lost, but if such errors
also hide the end of the log on three nodes, they can end in a report of a loss, as in [H3](h03-passing-read-errors-end-in-a-loss.md).

**Cause.** This is what H3's fix leaves. Such errors look just like bad sectors, which only a write cures, and a node with those must
still be repaired within 30 s. On a file system without direct I/O the new block is read back from the cache, so there any errors that
last 10 s count, unless they fail the write too.

**Fix.** The start does not write over those files. It renames them to `unread-meta-*`, and new ones take their names. While the node
waits, or reports a loss, it tries them every second. If two can be read before it has had a target, it has promised nothing
meanwhile, so it takes them back and starts again. That ends both the wait and the report.

A first fix only kept the files open, so a restart lost them. To keep them by name takes three more rules:

- They are removed before the first target is saved. Every way to a target goes through that save: a survey, a lesson, an offer and a new era.
- A disk may forget the removal, and the target, while it keeps a promise. The old records would deny that. So the node is not proven until the removal
  has aged. If it restarts meanwhile it waits W again, because a disk whose metadata was unreadable counts as moved until its node is proven (R6).
- A start removes them if its metadata shows a target, or the memo shows that the directory has been put back. Their names have the run ids that
  the memo had, so that a later process can tell whether they were the files of the last run.

The model has no unreadable files, so these rules are tested in the simulator alone.

**Cost.** A node that goes on without its metadata, after read errors, is proven W later. A full disk has no room for both the old files and the new, and
still writes over them, since nothing else cures bad sectors ([K11](k11-no-room-for-a-repair.md)).

**Test.** Scripts `regressions/metadata_that_can_be_read_again_is_taken_back`, `unread_metadata_outlives_a_restart`, `unread_metadata_outlives_a_power_loss`,
`long_read_errors_on_a_majority_end_in_no_lasting_loss`, `metadata_from_before_a_target_is_not_taken_back`, `no_promise_until_unread_metadata_is_gone_for_good` and
`unread_metadata_of_an_earlier_run_is_not_taken_back`, with planted bug `outdated-metadata-is-taken-back`.
