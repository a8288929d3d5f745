# W1741: no alert fired for a pod that was gone

**Status: fixed.** A comparison with other systems' reported faults found it.

**How it showed.** Where Prometheus finds its targets through Kubernetes, a pod that is deleted or cannot be scheduled has no series at all. Nothing fired for one such member, nor for all five.

**Cause.** Both alerts for absent members needed `up == 0` from the very target that was missing.

**Fix.** `CaulkMemberGone` compares the voters that Prometheus knows with the number that the serving members report. `CaulkClusterGone` fires for a cluster that had targets within a day, and has none.

**What is left.** `CaulkClusterGone` ends after a day. A keeper or learner that is a target and down can stand in for a voter that is gone, but `CaulkMemberDown` then fires for that one.

**Test.** "a pod that vanishes is noticed", in `deploy/alerts-test.yml`.
