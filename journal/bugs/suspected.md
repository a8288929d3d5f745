# Suspected, and not reproduced

These come from reading the code, or from an earlier run that nobody has repeated. None has a test. One that proves real gets an id
and a file of its own.

**Security**

- A read at an old revision can hold `--retain-bytes` of memory.
- The check of a lease's keys is not metered. [That and other gaps](../findings/ways-round-a-permission.md#what-is-left) are left from
  a search for ways round a permission.
- 32,400 Lock calls may depose a leader.
- A removed member may keep serving a user who has since been deleted.

**Hangs**

- Harsh seed 3076, with changes of members forced on, ended in a needless refusal at bbff0a6.
- [The longest gaps in the test of failover](../../docs/results/failover.md) were never traced.
