# L2881: a quick start's bound limited what the second look found

**Status: fixed.** Found in the simulator, while staging what the first fix of [L2041](l2041-a-lone-copy-hid-the-writes-after-a-jump.md) had left. It was then shown on real processes, with a jump of 20 MB within one segment.

**How it showed.** As L2041, with a jump that skips no whole segment. Three voters went on without an acknowledged write, although the member that had jumped held intact entries from after it.

**Cause.** A quick start gives up on a segment after some blank space, so it stopped at the jump's hole. Its bound went into the memo. The second look found the later entries, but a bound that the process remembers
limits a later one, since a log that is being refilled looks longer than what was acknowledged.

**Fix.** A remembered bound limits nothing while the node's term may be old. Such a node has had no target, and so has refilled nothing.

A full search at the first start would also do. But disks that drop syncs often leave a lone copy, so a rack's return would wait while its members read their unused segments.

**Cost.** Damage that comes between the two looks now adds to such a node's doubt.

**Test.** The third story of `regressions/old_metadata_hides_no_write_after_a_jump`. Planted bug `a-quick-start-limits-the-second-look`.
