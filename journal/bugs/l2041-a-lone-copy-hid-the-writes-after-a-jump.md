# L2041: a lone copy of the metadata hid the writes after a jump

**Status: fixed.** Found by tracing a needless report, in seed 9200000599 of `usual` at d1a0d990. Release 0.3 was not tried.

**How it showed.** A member jumps (R9), and acknowledges a write. It then loses power and three copies of its metadata, and the copy that was resting is from before the jump.
If that write's header is ruined on it and on the other holder, three voters went on without the write, and reported nothing. The manual promises a report.

In the seed no write was lost. The member held entries 57 to 84, and said that it had acknowledged nothing beyond 40. A peer knew better, so it passed for an old image and
vouched for nothing, and a second voter had lost its end. The false bound was the fault in both.

**Cause.** A start reads the tail from `synced_to`. That was the old end of the log, and the jump's hole after it looked like unwritten space. Intact entries and good headers
beyond it were still found, but a ruined header was not.

**Fix.** With a lone copy, a start reads the tail from the last intact entry, as it does with no metadata. If written blocks lie beyond missing segments after that, it reads from the last run of those.
A lone voter never jumps, and is left as it was.

| Option | Verdict |
|---|---|
| Call no disk an image if it holds what had aged on it | Our first guess. It ends the needless report, and removes the only thing that stood between the false bound and a silent loss |
| Let no copy rest through a jump | A second outage within W could then tear all four, on every member that has just returned |
| Make a lone copy open-ended | Disks that drop syncs often leave one copy, so rack outages would need a person |
| **Read the tail where the log really ends** | Chosen |

**Cost.** With a lone copy, entries beyond a dropped write now count as perhaps acknowledged.

**What the first fix left.** The write was still hidden if the jump skipped no whole segment, and no entry or header after it was intact. From version 5, the node tells a survey of any whole block of
ruined bytes past blank space. Outside a blackout, it then counts as perhaps having acknowledged more, unless [they end before a known commit](h2262-a-forgotten-term-makes-an-old-tail-count.md). The attempt to stage that found [L2881](l2881-a-quick-start-limited-the-second-look.md).

| Option | Verdict |
|---|---|
| Name each jump in a marker file | It is exact, but adds a sync of the directory to every return from an outage |
| Count those bytes in `acked_at_most` | A torn write looks the same. A disk that had dropped syncs would then no longer be caught, and blackouts would more often need a new era |
| **Tell of them apart, for row 4 alone** | Chosen |

**What is left.** A write that fills no whole block is not counted. That takes a jump to the middle of a batch, and no later batch.

We thought that this could not happen, since a jump goes to a commit and a leader sends its batches whole, and had the oracle demand that every commit ends on a block boundary. About 1,500 seeds passed, and then seed 21 of `unruly` did not.
A follower that is killed in the middle of a write keeps the intact part, acknowledges it, and can complete a quorum with that. So a member can jump to such a commit, in the moment before the rest of the batch is committed.

No start can find that write in a recycled block, where the old header before it still counts as blank. Two cures are left, and neither was tried. A leader could commit only the ends of its batches. Or a jump could zero its block up to the jump's end.

**Tests.** Script `regressions/old_metadata_hides_no_write_after_a_jump`, `with_a_lone_copy_a_write_past_blank_space_counts_though_no_header_is_left`, and a test of row 4.
Planted bugs `a-lone-copy-hides-a-jump` and `bytes-past-a-hole-are-a-tear`.
