# W1303: `finalize` counts a word that was on its way

**Status: fixed.** A test of the fix of [W933](w933-finalize-counts-a-member-that-has-just-hung.md) found it.

**How it shows.** A member that is 300 ms away hangs, and `caulk finalize` is run at once. It succeeded in three runs of three. Without the delay it is refused.
That member supports the version, so the outcome is that of a hang just after the command.

**Cause.** The leader wants a word from everyone since the call, but goes by when a word arrived, and not by when it was sent.

**Fix.** The call begins a new round (R4), and only replies in that round count. Whoever has given none after two election timeouts holds the upgrade up. That replaces
a rule of its own for keepers. No format changed, since every reply already names its round.

**Cost.** The leader asks again for the acknowledgements that were on their way. A member that is still recovering, and so acknowledges nothing, now holds the upgrade up.

**Test.** The script `upgrades/a_word_that_was_on_its_way_does_not_count`. Planted bug `finalize-begins-no-round`. The model has no versions.
