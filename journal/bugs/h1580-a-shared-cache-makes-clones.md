# H1580: members that shared a cache directory took each other for clones

**Status: fixed.** A trial of [the note of a machine's UUID](../telling-a-clone.md) on real processes found it, before any release.

**How it showed.** Three machines had one `CACHE_DIRECTORY` and the same paths. At each reboot of all three, two made a move. No write
was lost, but moves in a rack outage can need a person.

**Cause.** The note was named after the paths alone, so each member read the UUID of whichever had written last.

**Fix.** The name has the member's peer address too, which a clone shares. The machine id would not do, since machines that are made
from one image often share it.

**Cost.** None.

**Test.** `members_that_share_a_cache_and_their_paths_are_no_clones_of_each_other`.
