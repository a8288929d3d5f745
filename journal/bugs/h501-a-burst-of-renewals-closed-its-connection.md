# H501: a burst of small messages closed its connection, and leases expired

**Status: fixed.** A test with etcd's Go client found it.

**How it showed.** That client renews all the leases that are due in one burst on one stream. From 14,000 leases on, the node answered each burst with GOAWAY `too_many_data_frames`. The client lost
39,981 of 40,000 leases, and none on etcd. 20,000 new watches closed the connection too.

**Cause.** A stream's window allows 70,000 renewals, and `h2` allows 8,700 unread small frames. A task read 3,900 messages ahead of the call, and opened the window for them. The rest stayed with `h2`.

**Fix.** Nothing stays with `h2`. After each exchange, the connection itself moves every body into its call's inbox (`api/http2/inbox.rs`), where the bytes lie end to end and are charged. The window opens only as the call
takes them. An exchange takes at most 2,048 DATA frames. `h2`'s own budget is off: it also counts frames that cross the end of their stream, and never gives those back.

| Other options | |
|---|---|
| Raise `h2`'s budget to fit the windows | A window of frames of one byte then takes 300 MB, which nothing counts |
| Stop reading the socket while many frames are unread | A deadlock. The call waits for the client's window, whose update is behind the burst in the socket |
| Read ahead in a task, as before | That task can wait for its source's time slice while the connection runs |

**Cost.** One more copy of each request of a stream. Each stream has one task fewer.

**Test.** [`h501_a_burst_of_small_messages_closes_its_connection`](../../bug-tests/fixed/h501_a_burst_of_small_messages_closes_its_connection.py): 100,000 renewals, and 25,000 new watches and cancellations, with gzip and without.
