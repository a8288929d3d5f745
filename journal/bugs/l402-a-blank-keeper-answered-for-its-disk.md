# L402: a keeper that started without its disk answered for it

**Status: fixed.** Found by a test of keepers on real processes. Release 0.2 has it.

**How it showed.** After a blackout only the keepers had a write. They started on empty mount points, and the voters went on without it.

**Cause.** Any answer from a keeper's address counted as its disk.

**Fix.** An answer that names no commit does not, and a restarted keeper clears nothing ([L400](l400-a-staggered-blackout-lost-kept-writes.md)).

**Cost.** A keeper that is wiped in a blackout of the voters makes `caulk recover` necessary.

**Tests.** Script `keepers/a_blank_keeper_does_not_answer_for_its_disk`. Planted bug `a-blank-keeper-is-heard`.
