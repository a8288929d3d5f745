# H32: Read errors that last over 10 s, and spare a new block, count as damage

**Status: open.** Who found it was not recorded.

**How it showed.** Three nodes lost power. One returned, and for 15 s could read no copy of its metadata, while the rest of its disk worked.
It saved over the four intact copies, and the cluster waited for the other two, even after the errors had passed. No write is lost, but if such errors
also hide the end of the log on three nodes, they can end in a report of a loss, as in [H3](h03-passing-read-errors-end-in-a-loss.md).

**Cause.** This is what H3's fix leaves. Such errors look just like bad sectors, which only a write cures, and a node with those must
still be repaired within 30 s. On a file system without direct I/O the new block is read back from the cache, so there any errors that
last 10 s count, unless they fail the write too.

**What is fixed.** The start no longer writes over those files. New ones take their names, and the process keeps the old ones open. While it
waits, or reports a loss, it tries them every second. If two can be read before it has had a target, it has promised nothing
meanwhile, so it takes them back and starts again. That ends both the wait and the report.

**What is left.** The old copies are gone if the process is restarted first, or its disk fails, is full, or cannot even open them. To keep them
under other names is not enough. A disk may forget a target, and their removal, while it keeps a promise, and the old records would then
deny that promise. So the node would have to remove them and wait W before it is proven. That rule has not been tried in the model.

The wait would have to come before a target, since that changes the log too, and so before each way to get one: a survey, a lesson, an offer and a new era.
Or the memo could say that there has been no target, which needs no wait, but is lost with the power. Neither was built. Neither helps a disk that is full or cannot
open the files, and a mistake in either would deny a promise, where today the cluster only waits.

**Test.** Scripts `regressions/metadata_that_can_be_read_again_is_taken_back`, `long_read_errors_on_a_majority_end_in_no_lasting_loss` and
`metadata_from_before_a_target_is_not_taken_back`, with planted bug `outdated-metadata-is-taken-back`. Expected to fail:
`h32_a_restart_during_long_read_errors_loses_intact_metadata` in `crates/sim/open-bugs`.
