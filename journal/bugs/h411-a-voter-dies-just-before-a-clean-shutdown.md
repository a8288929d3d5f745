# H411: a clean shutdown with keepers needs a person if a voter has just died

**Status: open.** Found by `ragged` seed 366. Release 0.2 has it.

**How it shows.** One of three voters dies, and the other machines are stopped in good order before they run on keepers. After a reboot of all, a possible loss is reported. Nothing is lost.

**Cause.** One voter's mark clears a majority only if it was made on keepers, and a keeper's clean stop leaves none.

**Lead.** Let a keeper save which of its runs ended cleanly, and vouch for those. Its answer has no field for that before a new format version.

**Test.** `open-bugs/h411_a_voter_dies_just_before_a_clean_shutdown`.
