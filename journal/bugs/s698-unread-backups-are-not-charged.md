# S698: two unread backups can keep two old states

**Status: open.** The fix of S36 left it.

**How it shows.** A client begins two backups of 280 MB, reads neither, and rewrites its values after each. The node grows by 641 MB. With users, only an administrator can do that.

**Cause.** A backup is sent from a snapshot, which keeps whatever is overwritten meanwhile. Backups are counted, but their bytes are not.

**A lead.** Nothing was built. A charge alone frees nothing, and claiming the state's size beforehand would refuse any backup of a large state. The backup would have to be ended once it keeps too much.
`State::replaced_bytes` cannot tell that, since it counts a key each time that it is rewritten, and so would end honest backups of a busy cluster.

**Test.** Expected to fail: [`s698_unread_backups_keep_old_states`](../../bug-tests/open/s698_unread_backups_keep_old_states.py).
