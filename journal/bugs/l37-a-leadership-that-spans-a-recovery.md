# L37: an old era whose leadership spanned a forced recovery gave way without a word

**Status: fixed.** It left out a shorter pause, which is [L40](l40-a-power-loss-hid-an-old-era.md).

**How it showed.** In a script that was written against the fix of [L31](l31-an-old-era-without-a-leader-gives-way.md). A majority were cut off and idle
while `caulk recover` went on without them. They then committed a write, and crashed at once. With right clocks, they set it aside, and nothing reported it.

**Cause.** They had held no election since the `recover`, and the time of a commit is saved 100 ms later. A follower that had not heard of the commit had no
time for it at all. Besides, a commit that came just after a second look at the disk was dated by a clock that had not been set.

**Fix.** A node also notes the time when it writes an entry, so that is in its memo before it acknowledges. After a pause of over 10 s it
saves the time to its disk too, ahead of the entry. The clock is set when the disk is opened.

**Cost.** The first write after such a pause takes one more sync on each node. The needless halt of
[H47](h47-a-frozen-member-halts-after-a-recovery.md) then took only an old entry in a socket, where it had taken news of a commit.

**Test.** Scripts `forced_recovery/a_leadership_that_spans_a_recovery_halts_after_a_crash` and `…_after_a_power_loss`. Planted bug
`first-entry-after-a-pause-is-undated`.
