# S1801: a monitoring certificate passed on the peer port

**Status: fixed.** A tester found it by reading. No release has it.

**How it showed.** The authority for monitoring lay below the one for clients, which the peers trusted too, as they do in a fleet without `peers`. The peer port then accepted a monitor's
certificate. If that was valid for a member's host, it could pose as that member.

**Cause.** Only the client port knew of `--monitoring-trusted-ca-file`.

**Fix.** The peer port sorts certificates in the same way, and refuses a monitor's, whichever side calls. One authority for both peers and monitoring is now an error.
And the end of the monitors' authority no longer hides an earlier end of a port's own from the status.

**Test.** `a_monitor_is_no_member_even_if_its_authority_lies_below_the_peers`.
