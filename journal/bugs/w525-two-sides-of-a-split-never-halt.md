# W525: two sides of a split never halt if they do not list each other

**Status: open.** A test of outages on real processes found it.

**How it shows.** n1 and n2 are frozen. n3's disk and two empty ones are recovered at new addresses. Against the runbook, n1 and n2 then run again.
Both sides take writes under one cluster id, on a network that joins them.

**Cause.** Each side calls only its own members. The recovered side never tells the addresses that it replaced of its era.

**Tried, and undone.** Each member that saw the recovery called the replaced voters' addresses once a second, on a lane of its own, and kept them in
`peer-hints`. It showed the new era's first card. A node that still had a leader in an earlier era halted on that. The test below passed, but:

- One machine left over from a trial on copies halted every live member ([H820](h820-a-leftover-of-a-trial-halts-the-live-cluster.md)). Calling only
  while the new cluster had a leader cured that, but not the case of a whole trial cluster within reach of the live one.
- Even then it reopened S33: a stranger's recovery of an old image halted a real member. That needs no mistake of the operator's, so it is worse than
  this bug.
- Only members that kept a disk knew the replaced addresses. Once that disk was replaced, both sides took writes again.

**Lead.** The old side needs proof that its own operator asked for the recovery, which a copy of a disk cannot give. The addresses belong in the
replicated state. No call can help while the sides cannot reach each other: to the old machines the evidence then fits a voter that is merely dead, so
they answer even linearizable reads with overwritten values. That part was W790.

**Test,** expected to fail: [`w525_two_sides_of_a_split_never_halt`](../../bug-tests/open/w525_two_sides_of_a_split_never_halt.py).
