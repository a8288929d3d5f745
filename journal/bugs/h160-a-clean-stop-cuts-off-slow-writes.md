# H160: a clean stop cut off writes that were ageing

**Status: fixed.** It was found by restarting three members in turn under a real Kubernetes. Release 0.1 has it too.

**How it showed.** A trial had 124 store calls fail, where etcd failed none. Its procedure was not kept, so we tried four on 0.1, each with one API server and 60 to 200 clients.

| Each member is down for | The next is stopped | Failed store calls |
|---|---|---|
| 1 s | Once `/readyz` passes | 0 of 2,881 |
| 9 s | The same | 0 of 9,454 |
| 6 s, and loses its memo | Once `/health` passes | 0 of 6,965 |
| 8 s, loses its memo, and recovers at 3 MB/s | The same | 348 of 4,705 |

**Cause.** There are two. A stop gave the calls under way one second, and a write that must age takes two. That ended 21 of those calls with a broken connection.
The rest found no leader, or ran out of time. In etcd `/health` passes only on a member that has caught up. Here it also passes on one that is
still recovering, since that forwards its reads. So the next stop left one voter of three.

**Fix.** While commits are slow and there is a leader, a stop waits for its calls for up to three windows more. The runbook now says why `/health` will not do.

After the fix, the last procedure broke no connection, but 829 of 5,449 calls still failed while only one voter counted. With a gate on `/readyz`, a lost memo and the
usual budget, none of 8,151 did. At 3 MB/s, which was about the load, the member was not ready within a minute.

**What was not changed.** If `/health` failed during a repair, a liveness probe on it would restart the member again and again. A stop could wait for a peer that is recovering, but a follower
does not know of one unless it is that peer's source. With a gate on `/readyz`, what is left is that each write takes W while a member is down.

**Test.** `a_clean_stop_answers_a_write_that_is_ageing`, in `crates/lab/tests/faults/leader_loss.rs`.
