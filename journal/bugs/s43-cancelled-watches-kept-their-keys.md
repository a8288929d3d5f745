# S43: cancelled watches kept their keys in memory

**Status: fixed.** Who found it was not recorded.

**How it showed.** A client watched a range with a key of 1 MB, watched a short one with the same prefix, and cancelled the first. After 699 such pairs
the node had grown by 696 MB, and had charged for 1.

**Cause.** The index filed both under a slice of the first one's key, which kept all of that alive.

**Fix.** The prefix is copied. The same client now takes 5 MB.

**Cost.** None.

**Test.** `a_shared_prefix_does_not_keep_the_key_of_a_watcher_that_has_ended` in `watch/index.rs`.
