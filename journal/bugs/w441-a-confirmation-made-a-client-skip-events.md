# W441: the confirmation of a resumed watch made its client skip events

**Status: fixed.** A test with etcd's own clients found it.

**How it showed.** A member's disk is replaced. It serves before it has the older log, confirms a resumed watch, and then ends the stream so
that the client goes elsewhere. npm's `etcd3` never saw the ten events that it was owed.

**Cause.** The confirmation had the store's revision, and that library resumes after the last header of any kind.

**Fix.** That of [W440](w440-a-watch-through-a-proxy-missed-events.md). A watch of the past is confirmed with the revision before its start. To end the stream before
confirming would have left every other break between the confirmation and the first events.

**Cost.** etcd gives the current revision there, so this is a difference from it.

**Tests.** Those of W440. The comparison with etcd demands exactly that revision.
