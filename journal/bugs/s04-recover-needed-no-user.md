# S4: `caulk recover` needed no user while the cluster waited or was lost

**Status: fixed.** Found by the review of bbff0a6.

**How it showed.** Authentication was on, and the nodes had a plain-text port. After an outage, somebody with no user and no certificate
ran `caulk recover --accept-loss`, and an acknowledged write was gone.

**Cause.** A node learned that authentication is on only from its state. One that waits never loads that, and took it for off.

**Fix.** A node that has seen authentication on marks its directory and its memo, and says so in the stamp of every message. So a wiped
node knows before it learns its cluster's id, without which it cannot be given a history. The mark is never taken back. The check is made
on the node's own thread, since a request can be sent before the disk is open. A node that knows already refuses before it reads the request. Such a node obeys `recover` only with an administrator's
certificate, or a secret that the operator has put in its `--run-dir`. A cluster that has never had authentication on needs nothing new.

A node that was down when authentication was turned on, and has since heard from nobody who knows, cannot be told from one of a cluster
that never had it. That is [S33](s33-recover-through-a-node-that-was-away.md) and [S50](s50-a-stranger-takes-one-node.md).

**Cost.** One byte in each message and in the memo, and an empty file. `recover` needs the certificate or the secret after `auth disable` too.

**Test.** `guarded_recovery` in `crates/lab/tests/operator`. Planted bug `authentication-is-forgotten`.
