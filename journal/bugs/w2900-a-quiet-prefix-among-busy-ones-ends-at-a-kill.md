# W2900: a quiet prefix among busy ones ends when its member is killed

**Status: open.** The fix of [W2705](w2705-a-quiet-watch-ends-when-its-member-is-killed.md) leaves it, as its author noted.

**How it shows.** A watch without `progress_notify` follows a range, or a key that does not exist, among hundreds of similar keys that change. The log moves past its place, and its member is killed.
The watch can then end as "compacted", although it missed nothing. No event is missed in silence. It takes one of these:

- Hundreds of those neighbours were deleted.
- One of its own keys is changed or deleted between the kill and its resuming.
- It has over 1,024 keys, or its filter hid changes.

**What helps.** Set `progress_notify`.

**Cause.** Footprints have a bounded size, so one mark stands for the watched keys and their neighbours.

**What was done.** Deletions have footprints of their own. If those show none, the watched keys' own revisions decide, which cures the watch whose neighbours are only written.
That doubles the most that footprints take in a checkpoint. `a_prefix_among_thousands_that_are_written_goes_on_if_and_only_if_it_has_missed_nothing` shows it.

**Why the rest is not fixed.** To be exact, the store would have to remember every key that was ever deleted, as etcd does until it is compacted. [The decision](../quiet-watches.md#options) has the other options.

**Test,** expected to fail: [`w2900_a_quiet_prefix_among_busy_ones_ends_at_a_kill`](../../bug-tests/open/w2900_a_quiet_prefix_among_busy_ones_ends_at_a_kill.py).
