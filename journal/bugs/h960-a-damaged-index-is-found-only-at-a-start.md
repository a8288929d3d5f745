# H960: a damaged index was found only at a start

**Status: fixed.** The design of [the index](../local-index.md) left it, as its author noted.

**How it showed.** A node whose index was damaged while it ran had to load its whole state at the next start. With millions of keys that took 34 to 47 s, which misses promise 5 if the node is needed.

**Cause.** Nothing read the index.

**Fix.** It is read back after each pass of the scrubber, at the same priority, and written afresh if it is damaged or gone. Damage since the last
pass, as by the outage itself, is still unread at the start ([K4](k04-damage-that-nobody-has-read.md)).

**Cost.** One more file is read in each pass.

**Test.** `index/h960_a_damaged_index_is_written_again`.
