# L1022: members sought an entry that their peer already had

**Status: fixed.** The script of [L421](l421-a-member-vouched-for-what-it-had-skipped.md) showed it, when another fix changed its timing.

**How it showed.** The last copy of some older log was wiped, and one member missed it at once. On a tight budget, the others took writes for 30 s more.

**Cause.** Each sought the lowest place that it had ever refused that member, which had long since got it from another. Only after fetching that, 13 s later, did it turn to the lost one.

**Fix.** A member seeks two such places for each peer at once. The second comes from the refusals between two surveys, and so is current.

**Cost.** One more fetch out of order now and then.

**Test.** Script `catching_up/a_member_that_skipped_an_entry_is_no_witness_for_it`.
