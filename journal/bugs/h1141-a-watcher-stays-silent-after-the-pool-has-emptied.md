# H1141: a watcher stayed silent after the pool had emptied

**Status: fixed.** A test of real clients beside etcd found it. It did not show on 0.2 in two runs.

**How it showed.** An address had a paused watcher and a healthy one. 150 watchers elsewhere fell behind for 5 s, and left. The healthy one got no event for 170 s, while a new
watch from its address was served.

**Cause.** Whoever waited for room was woken only when its own address gave some back. That was so for streams, tails, previous values, TLS handshakes and tokens' first renewals.
A connection that reads also waited for its address's share, although an overdraft would have done.

**Fix.** `Account::until_room` also looks for room by itself, by its caller's own rule, at pauses that grow from 100 ms to 1 s. To wake every address at each release
would put work for all who wait on the path of each message.

**Cost.** Room that others give back is noticed up to 1 s late. Each waiter has a timer.

**Test.** `a_stream_goes_on_once_other_sources_have_made_room`.
