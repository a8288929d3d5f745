# W1023: a port that hung up passed for a stopped voter

**Status: fixed.** A review of the narrowing of [K8](k08-voters-that-nothing-names.md) found it.

**How it showed.** A voter runs behind a proxy that cannot reach it, or drops calls in the handshake. `caulk recover` took it for stopped, and did not ask for `--gone`, although it could be going on with newer voters.

**Cause.** A reset or an end of file in the handshake counted like a refused connection.

**Fix.** Only a refused connection counts.

**Cost.** A stopped voter behind a proxy or a published container port must be named in `--gone`.

**Test.** `a_port_that_hangs_up_does_not_show_that_its_member_has_stopped`.
