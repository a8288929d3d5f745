# H3060: the first election after a million renewals was slow

**Status: fixed.** A test of the fix of [H2601](h2601-each-election-scanned-every-lease.md) found it.

**How it showed.** The first change of leader after a million renewals took one step of 1.8 s.

**Cause.** It restarts each of those leases, and moved each deadline to its new place in a tree, which misses the processor's cache twice. A leader that rebuilt its speculative store did the same with its unlogged renewals, on the node's own thread.

**Fix.** If more than a sixteenth of the deadlines move, they are all sorted afresh. With 990,000 leases on five members of a very busy machine, the first write after the leader's death took 0.9 s, and 2.9 s before, in one run each.

To restart each lease when it is next looked at would take no time at all. But the order of deadlines would then be only a bound, in a state that every member must checkpoint alike. That was not built.

**Cost.** About 50 MB for a moment, at a million leases.

**Test.** `h3060_few_deadlines_are_moved_and_many_are_sorted_afresh_with_the_same_result` checks the result. Only a timed test would fail without the fix.
