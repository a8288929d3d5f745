# H2489: a restore never ended over a slow link

**Status: fixed.** A test of the backup tools found it.

**How it showed.** Four clusters of 4 MB were restored over 6 Mbit/s. The link carried 108 MB where 67 MB were needed, and none began.

**Cause.** A piece of 4 MiB took longer than the minute that a member waits, and each try began at the start.

**Fix.** Pieces begin at 16 KiB, and are sized to take 2 s. A member says how much it has, and the sender goes on from there. The member's limit stays, since it also bounds what a slow caller can hold.

**Cost.** Eight more round trips for each member. A member of 0.4 does not say how much it has.

**Test.** `a_piece_arrives_in_time_over_a_thin_link_and_grows_to_the_full_size_over_a_thick_one` and `only_the_awaited_backup_is_taken_and_only_into_a_blank_directory`.
