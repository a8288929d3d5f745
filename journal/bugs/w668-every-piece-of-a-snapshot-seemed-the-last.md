# W668: every piece of a snapshot seemed to be the last

**Status: fixed.** Found by a test of the backup tools.

**How it showed.** Each said `remaining_bytes: 0`. A client that stopped there would have saved 22 bytes.

**Cause.** A backup is encoded as it is sent, so its size is not known.

**Fix.** The field has the size of the next piece. That is a lower bound, and zero only at the end.

**Cost.** One more piece is held in memory.

**Tests.** The end of `a_source_may_leave_only_two_backups_unread`.
