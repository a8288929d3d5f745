# W2610: `--init-if-blank` founded a second cluster after a short first run

**Status: fixed.** CI found it, on a starved machine.

**How it showed.** `a_flag_that_was_left_founds_nothing_more_and_a_person_still_can` failed now and then. Members that were killed just after their first
acknowledged put, and started without their data, founded again and denied the key in 30 of 30 rounds.

**Cause.** A background task wrote the machine's note up to half a second after the first commit. The test had waited for that note, and so hid the gap, until it mistook the
unfinished file for it. A note that could not be read also passed for none.

**Fix.** The cluster's id is noted before the founding takes effect. The flag may finish that founding, and no other. A note that cannot be read bars a founding.

**Cost.** A first member that crashes between its note and its founding needs `caulk init`.

**Tests.** That test, which no longer waits for the note, `the_flag_may_finish_the_founding_that_it_has_begun_and_no_other` and `a_note_that_cannot_be_read_bars_a_founding`.
