# W1462: certificates that could not work looked healthy

**Status: fixed.** A trial of a fleet, as its operator would run it, found it.

**How it showed.** Certificates were renewed without `clientAuth`. `status` said `healthy`, and `fleet hold` that a rack was safe to stop. Three
restarts then stopped the cluster, and `status` blamed the network.

**Cause.** The files were judged only at a start and in handshakes, and the old links needed none.

**Fix.** [A member tries changed files on its peers](../rehearsing-certificates.md), and reports what fails.

**Tests.** `a_renewal_that_cannot_work_is_reported_until_it_is_mended` and `no_machine_is_held_while_a_certificate_cannot_work`.
