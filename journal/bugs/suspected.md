# Suspected, and not reproduced

These come from reading the code, or from an earlier run that nobody has repeated. None has a test. One that proves real gets an id
and a file of its own.

**Security**

- A removed member may keep serving a user who has since been deleted.

**Hangs**

- Harsh seed 3076, with changes of members forced on, ended in a needless refusal at bbff0a6.
- [The longest gaps in the test of failover](../../docs/results/failover.md) were never traced.
