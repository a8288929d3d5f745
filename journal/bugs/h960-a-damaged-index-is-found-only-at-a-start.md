# H960: a damaged index is found only at a start

**Status: open.** The design of [the index](../local-index.md) leaves it, as its author noted.

**How it shows.** A node whose index was damaged while it ran must load its whole state at the next start. With millions of keys that took 34 to 47 s, which misses promise 5 if the node is needed.

**Cause.** The scrubber does not read the index.

**Lead.** Scrub it, and write it afresh if it fails. That was not tried. It would not help where the outage itself does the damage.

**Test,** expected to fail: [`h960_a_damaged_index_is_found_only_at_a_start`](../../crates/sim/open-bugs/h960_a_damaged_index_is_found_only_at_a_start).
