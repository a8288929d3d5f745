# H2120: a tear within a recycled block makes honest disks wait for an absent member

**Status: open.** Found by a test of [milestones](../milestones.md), which made it more likely.

**How it shows.** With `--fsync-window 0`, all members lose power in the middle of a write, and one does not return. The others have torn that write
within a block of a recycled segment, and the sectors that landed held the block's only old header or milestone. The entry looks corrupt, so they wait
for the absent member. If it never returns, they need `caulk recover`. Nothing is lost. A disk whose sectors have 4 KiB cannot tear a block in this way.

On real processes, with a value of 7,000 bytes of which nine sectors landed, over a segment that had held values of 40 kB. One run of each:

| Window | Voters | Who tore it | Who stays away | `--compression none` | `blocks` |
|---|---|---|---|---|---|
| 0 | 3 | The leader | A follower | Resumes | **Waits** |
| 0 | 3 or 5 | Every follower | The leader | Resumes | **Waits** |
| 0 | 5 | The leader | Two followers | Resumes | Resumes |
| 2 s | 5 | The leader, or every follower | Nobody | Resumes | Resumes |
| 2 s | 5 | The leader, or every follower | One voter | Waits, as after any blackout | Waits |

Each wait ended when the member returned. Three voters also wait with `none`, if the segment had held one small write in each block, as a quiet cluster's does.

Of all the ways to cut one write short at a sector, so many look corrupt to `caulk inspect`:

| The value's bytes | 1,000 | 7,000 | 20,000 | 100,000 |
|---|---|---|---|---|
| `none` | 0 of 7 | 0 of 15 | 0 of 39 | 0 of 199 |
| `blocks` | 2 of 7 | 5 of 15 | 7 of 39 | 3 of 199 |

**For an operator.** With `--fsync-window 0`, members that tore their last write within a block in a blackout can wait for one that is absent.
What helps: Start that member, or run `caulk recover`.

**Cause.** The fill shows in every word of a block, and a milestone only in its first.

**A lead,** which was not tried. A milestone in every sector would show these tears over large values, for 1.6% of their bytes in place of 0.2%. A packed entry states the distance
already, but `blank.rs` looks only at the start of a block. That would not help over small writes.

**Test,** expected to fail: [`h2120_two_tears_hide_in_recycled_blocks`](../../crates/sim/open-bugs/h2120_two_tears_hide_in_recycled_blocks).
