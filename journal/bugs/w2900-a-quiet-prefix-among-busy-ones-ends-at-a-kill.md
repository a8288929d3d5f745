# W2900: a quiet prefix among busy ones ends when its member is killed

**Status: open.** The fix of [W2705](w2705-a-quiet-watch-ends-when-its-member-is-killed.md) leaves it, as its author noted.

**How it shows.** A watch without `progress_notify` follows a range, or a key that does not exist, among hundreds of similar keys that change. The log moves past its place, and its member is killed.
The watch then ends as "compacted", although it missed nothing. So does a watch whose filter hid changes, and one of a single such key that changes before the watch has resumed. No event is missed in silence.

**What helps.** Set `progress_notify`.

**Cause.** Footprints have a bounded size, so one mark stands for the watched keys and their neighbours.

**Why it is not fixed.** To be exact, the store would have to remember every key that was ever deleted, as etcd does until it is compacted. [The decision](../quiet-watches.md#options) has the other options.

**Test,** expected to fail: [`w2900_a_quiet_prefix_among_busy_ones_ends_at_a_kill`](../../bug-tests/open/w2900_a_quiet_prefix_among_busy_ones_ends_at_a_kill.py).
