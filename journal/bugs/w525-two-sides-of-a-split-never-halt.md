# W525: two sides of a split never halt if they do not list each other

**Status: open.** A test of outages on real processes found it.

**How it shows.** n1 and n2 are frozen. n3's disk and two empty ones are recovered at new addresses. Against the runbook, n1 and n2 then run again.
Both sides take writes under one cluster id, on a network that joins them.

**Cause.** Each side calls only its own members. The recovered side never tells the addresses that it replaced of its era.

**Lead.** Let a new era keep calling the addresses that it replaced.

**Test,** expected to fail: [`w525_two_sides_of_a_split_never_halt`](../../bug-tests/open/w525_two_sides_of_a_split_never_halt.py).
