# S16: a removed founder is let back in

**Status: fixed.** Found by the review of bbff0a6.

**How it showed.** A founder was removed, and refused. After 16 more removals its links came up again, and it could read everything.

**Cause.** A node talks to every address in `--initial-cluster` that its configuration does not list as removed, and that list keeps 16.

**Fix.** A full list is taken to cover every address that is not a member's. Adding a member again no longer takes it off the list,
so a list that has forgotten anybody stays full.

**Cost.** After 16 removals the flag can no longer tell a node that has data of a new member. Only the member's own card can (H6).

**Test.** `a_removed_founder_is_no_peer_however_many_are_removed_after_it`, in `crates/consensus/src/tests/configuration.rs`.
