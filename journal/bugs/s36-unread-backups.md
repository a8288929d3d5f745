# S36: unread backups kept old states alive

**Status: fixed.** Who found it was not recorded.

**How it showed.** A client began 16 backups and read none. Between each two it wrote all its 60 MB of values again. The node grew by 955 MB.
With users, only an administrator could do that.

**Cause.** A backup is sent from a snapshot of the state, which keeps whatever is overwritten meanwhile. Nothing counted those.

**Fix.** The backups that a node is sending are a pool of four, of which one source gets two. The same client now makes it grow by 91 MB.

**Cost.** A further one is refused with "too many requests". Each may still keep as much as the state.

**Test.** `a_source_may_leave_only_two_backups_unread` in `api/tests.rs`.
