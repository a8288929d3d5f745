# W527: a founder that boots first without its disk founds a second cluster

**Status: fixed.** A test of outages on real processes found it.

**How it shows.** n1 has --init-if-blank and lists only itself, as under kubeadm. Two members join. After a blackout n1 starts before the others,
without its mount. It founds an empty cluster, and denies acknowledged keys even while the others call it.

**Cause.** `on_sign_of_a_cluster` (`node/src/log/founding.rs`) heeds callers only during the 3 s before a founding. Later their calls are merely
refused.

**Fix.** A handshake says whether the caller's cluster has a voter at the address that it calls. A node halts on such a call from an unlisted member
of another cluster, if this very process founded alone by the flag, and no voter was added since. Without the first condition, a mistyped `member
add` could halt a stranger.

**Cost.** A lone successor that was founded on purpose halts too, if a forgotten machine calls it before its first restart. That restart ends the
halt for good. A wider rule was [H821](h821-a-forgotten-machine-halts-its-successor.md).

**What is left.** The empty cluster serves until the first call, since until then nothing tells it from a first start. It does not halt at all after
a restart, or if it has several founders. Callers that run 0.2 do not halt it.

The rest became [W791](w791-an-empty-cluster-serves-until-it-is-called.md).

**Test.** [`w527_a_founder_without_its_disk_founds_again`](../../bug-tests/fixed/w527_a_founder_without_its_disk_founds_again.py).
