# H510: a keeper's readiness probe got 404 on the metrics port

**Status: fixed.** A test of the rendered manifests found it.

**How it showed.** They probe `/readyz/keeper` on the metrics port. So no keeper's pod could become ready, and the disruption budget would have allowed no eviction.

**Cause.** That port compared the whole path with its list of pages.

**Fix.** It compares the first segment, so etcd's `/readyz/CHECK` and `/livez/CHECK` work there too.

**Cost.** None.

**Test.** `the_metrics_port_has_the_checks_below_its_pages_and_no_keys`.
