# H943: a cut of 100 s left watches and waiting locks silent for good

**Status: fixed.** A test of four client libraries beside etcd found it.

**How it showed.** The network between clients and their member dropped everything for 100 s. After that the watchers got no event and no error, and a waiting Lock never returned. etcd served them all.

**Cause.** `TCP_USER_TIMEOUT` dropped the socket after 75 s, while its reset could not arrive. A client that only waits sends nothing, so it never found out.

**Fix.** The client port has no such timeout. The kernel probes a quiet client for 15 minutes, and by default sends data again for about as long. Any limit leaves a longer cut that only the client's own
keepalives can notice.

**Cost.** A client whose machine has gone keeps its connection and its watches for 15 minutes. Its waiting lock stays in the queue for as long, unless its lease ends.

**Test.** `the_kernel_keeps_a_client_through_a_cut_of_15_minutes` reads the socket's options. The cut itself takes too long to be run with every change.
