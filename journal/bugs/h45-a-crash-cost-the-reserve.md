# H45: a crash during a repair cost a full disk its reserve

**Status: fixed.**

**How it showed.** In a script that was written against the fix of [H17](h17-a-full-disk-cannot-repair.md). A node with a full disk was stopped in the
middle of a repair, and could never finish it.

**Cause.** The reserve had the journal's name just then, so the next start replayed it and emptied it. A full disk need not give those blocks back.

**Fix.** If the reserve is missing, a start renames the journal that it has replayed, and does not empty it.

**Cost.** None.

**Test.** `an_interrupted_repair_on_a_full_disk_keeps_the_reserve` in `crates/storage/src/tests/repair.rs`.
