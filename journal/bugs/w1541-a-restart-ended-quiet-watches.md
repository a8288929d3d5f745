# W1541: a clean restart ended quiet watches as "compacted"

**Status: fixed.** A trial with Kubernetes found it.

**How it showed.** One rolling restart ended 29 of kube-apiserver's 55 watches, although they had missed nothing.

**Cause.** A client resumes after the last message that it got. Progress came every ten minutes, as in etcd, but a busy cluster's log holds six.
A member that stopped sent none.

**Fix.** Progress comes every 5 s by default, which also covers a crash. At a clean stop the node tells each watcher how far it is, and only then ends its stream.

A watcher that did not ask for progress gets that last message only if history has been dropped, and its last message lies in the older half of what is left.
Some programs take any message for an event, so they are not sent one without need.

**What was not chosen.** To send such a watcher progress all the time would let it outlast a crash too, but etcd never does that, and those
programs would then be woken every few minutes. To send progress whenever the log has grown by a quarter would save idle clusters some messages, for one more rule.

**Cost.** One message every 5 s for each quiet watcher that asked for progress. A stop waits up to 1 s for a client that does not read.
The message to watchers that did not ask for it brought [W2703](w2703-a-clean-stop-sends-progress-that-nobody-needs.md), and [is now a last resort](../quiet-watches.md).

**Test.** `quiet_watches_resume_after_a_clean_stop_although_the_log_has_moved_on`.
