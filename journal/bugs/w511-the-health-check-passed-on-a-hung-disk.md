# W511: gRPC's health check passed while a node's disk hung

**Status: fixed.** A test with a frozen file system found it.

**How it showed.** The node refused every call with `no leader`, and still said SERVING 25 s later, even after the other members had been killed.

**Cause.** Whether it has a leader is published at the end of each step, and it took no more steps.

**Fix.** `Handle::header_info` knows no leader once the node is stuck, for everyone who asks.

**Cost.** None.

**Test.** `the_health_check_fails_once_the_node_has_stopped_taking_steps`.
