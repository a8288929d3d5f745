# W525: two sides of a split never halt if they do not list each other

**Status: fixed.** A test of outages on real processes found it.

**How it shows.** n1 and n2 are frozen. n3's disk and two empty ones are recovered at new addresses. Against the runbook, n1 and n2 then run again.
Both sides take writes under one cluster id, on a network that joins them.

**Cause.** Each side calls only its own members. The recovered side never tells the addresses that it replaced of its era.

**Fix.** Each member that saw the recovery calls the replaced voters' addresses once a second, and keeps them in `peer-hints`. It shows the new era's
first card, whose secrets the old members have already. A node that still has a leader in an earlier era halts on that. The call has its own lane, so
that it does not keep a blank node at a reused address from being founded.

**Cost.** A trial of `caulk recover` on a copy of a live cluster's disk halts that cluster, if it can reach its peer ports.

**What is left.** The old side serves until a call reaches it, and so for as long as the network keeps the sides apart. Only the last recovery's
addresses are called.

The rest is open, as [W790](w790-a-replaced-majority-serves-until-it-is-called.md).

**Test.** [`w525_two_sides_of_a_split_never_halt`](../../bug-tests/fixed/w525_two_sides_of_a_split_never_halt.py).
