# H506: a JSON watcher that paused for 20 s was cut off

**Status: fixed.** A test of the gateway beside etcd found it.

**How it showed.** A watcher over HTTP/1.1 read nothing for 35 s while 3 MB of events came. It then found a reset. The threat model asks only for 64 KiB a minute.

**Cause.** `TCP_USER_TIMEOUT` was 20 s. Linux applies it also to a live peer whose window is closed.

**Fix.** On the client port it is 75 s, a little over the minute.

**Cost.** A client whose machine has gone keeps its connection and unread answers for 75 to 80 s, where it was 20 to 60.

**Test.** [`h506_a_json_watcher_that_pauses_is_cut_off`](../../bug-tests/fixed/h506_a_json_watcher_that_pauses_is_cut_off.py).
