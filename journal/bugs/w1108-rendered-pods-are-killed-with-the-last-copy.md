# W1108: rendered pods are killed with the last copy

**Status: fixed.** A test of the operator's tools found it.

**How it showed.** Members that had the state only in memory were killed 30 s after they were told to stop, and acknowledged writes were
lost. Room was made after 40 s.

**Cause.** The fix of W526 gave the shipped pods 90 s, and forgot those of `fleet render kubernetes`.

**Fix.** They get the same. A kill after that time still loses the state.

**Test.** `rendered_pods_have_as_long_to_stop_as_the_shipped_ones`.
