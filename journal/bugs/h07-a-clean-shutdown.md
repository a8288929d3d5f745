# H7: after a clean shutdown, four wait for the fifth

**Status: fixed.** Found by the review of bbff0a6.

**How it showed.** Five idle nodes were stopped with SIGTERM, and their machines were rebooted some time later. One did not
return, and the other four waited for ever.

**Cause.** Nothing on a disk told a clean stop from a power loss.

**Fix.** A proven node that is told to stop saves a *mark*, in one record with its term and the end of its log. So the stop need not wait for anything to age: a
disk that drops the record only looks as if it had lost power. The mark does not prove its node. It is a denial in a survey (R5, row 2a), and four are needed.

The first promise after a start withdraws the mark, and a disk can forget that for W. So every quorum needs two members whose marks cannot come back. Any four
answers then include one of those.

**Cost.** A stop takes one more save of the metadata. One or two nodes that restart count at once, as before, and so do three while the other two are up. The third is not ready until one of the marks
is gone, which paces a rolling restart. If four or five restart together, writes
wait W, even with no reboot. That cannot be avoided: if they committed with the fifth at once and lost power, their disks could look just as after the shutdown. The metadata, the memo, and
votes and acknowledgements each have one more field.

**What still waits.** Three of five, after a clean shutdown. A disk is usually imaged while its node is stopped, so images carry marks, and with three answers two
images would lose a commit of four. With four answers it takes three images, or two of three that ran alone, which is K5 as it was. Fewer than five voters leave no marks.
These waits are open as [K2](k02-the-absent-node-may-have-the-only-copy.md).

**Tests.** Scripts `memos/four_resume_after_a_clean_shutdown`, `a_mark_that_comes_back_denies_no_commit`, `a_mark_names_what_its_disk_has_lost` and
`two_that_restart_cleanly_count_at_once`, with planted bugs `marks-make-a-quorum` and `any-mark-denies`. On real processes,
[`h07_one_machine_is_missing_after_a_clean_shutdown.py`](../../bug-tests/fixed/h07_one_machine_is_missing_after_a_clean_shutdown.py). The simulator and the model both stop nodes cleanly.
