# W1543: a wiped member said `verified`

**Status: fixed.** A study of returning members found it.

**How it showed.** A member returned with an empty disk. Its `/status` said `verified` while it lacked all 2 GB of the log.

**Cause.** The scrubber's first pass over an empty disk ends at once. Log that was still to be fetched counted only on a member that could vote.

**Fix.** A member is `verified` only if its log is not empty, and it knows of nothing that it lacks.

**Cost.** A member with damage is not `verified` until that is repaired.

**Test.** `a_wiped_member_is_not_verified_while_it_lacks_the_log`.
