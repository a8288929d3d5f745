# H68: a promotion counted a full learner as a working voter

**Status: fixed.** Found by a test of the fix of [H62](h62-a-full-disk-counted-as-working.md).

**How it showed.** One of three voters was dead. A learner whose disk was full was promoted, and from then on no write was taken.

**Cause.** H62's fix goes by acknowledgements, and a learner sends none. Its own reply did not say whether it has room.

**Fix.** The reply says so, and a learner that is full does not count towards the working majority of the new voters.

That still counted a disk that had filled since its node last prepared a segment ([H79](h79-a-disk-that-filled-unnoticed.md)).

**Cost.** One more byte in a learner's reply.

**Test.** Script `members/a_learner_with_a_full_disk_is_not_working`.
