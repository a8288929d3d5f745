# W1303: `finalize` counts a word that was on its way

**Status: open.** A test of the fix of [W933](w933-finalize-counts-a-member-that-has-just-hung.md) found it.

**How it shows.** A member that is 300 ms away hangs, and `caulk finalize` is run at once. It succeeded in three runs of three. Without the delay it is refused.
That member supports the version, so the outcome is that of a hang just after the command.

**Cause.** The leader wants a word from everyone since the call, but goes by when a word arrived, and not by when it was sent.

**Lead.** Count only answers to what was sent after the call. That changes a rule of the protocol, and has not been tried.

**Test.** [`w1303_finalize_counts_a_word_that_was_on_its_way`](../../crates/sim/open-bugs/w1303_finalize_counts_a_word_that_was_on_its_way).
