# H84: a member whose disk hung kept its calls and streams open and silent

**Status: fixed.** Found by a test of the clients.

**How it showed.** One follower's file system was frozen, and the other four took writes. After 60 s a watch, a waiting Lock, a put and `caulk log tail` on that
node had had no event and no error. Keep-alives did not help, because the standby thread answered them.

**Cause.** The timeouts of calls and streams are part of the node's step, and that was blocked in the disk. The server only refused requests that began after 3 s of this.

**Fix.** Once the node has finished no step for as long as a call may wait, 13 s, the server ends every call and watch stream with "request timed out", and each new stream
at once, until the node steps again. A write that ends so may still take effect.

**Cost.** A node that takes over 13 s to open its disk ends watch streams too, where they used to wait. Each request waits on one more notification.

**Test.** `calls_and_streams_end_while_the_node_hangs_and_not_once_it_steps_again` in `handle/watch.rs`.
