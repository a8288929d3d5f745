# H1107: a full disk for metrics stops all backups

**Status: fixed.** A test of the operator's tools found it. 0.2 has it too.

**How it showed.** When the file of `--metrics` could not be written, each start of `fleet backup` exited before it had saved anything.

**Cause.** That failure ended the command.

**Fix.** It is printed, and the backups go on. With `--once` it still fails the command, after the backups.

A test of the fix showed that a full disk for its output ended the command too. That no longer does.

**Tests.** [`h1107_a_full_disk_for_metrics_stops_all_backups.py`](../../bug-tests/fixed/h1107_a_full_disk_for_metrics_stops_all_backups.py) and
[`h1107_a_full_disk_for_the_output_stops_all_backups.py`](../../bug-tests/fixed/h1107_a_full_disk_for_the_output_stops_all_backups.py).
