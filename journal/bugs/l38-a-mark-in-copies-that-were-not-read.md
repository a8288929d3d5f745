# L38: a mark came back from copies of the metadata that were not read

**Status: fixed.**

**How it showed.** In the simulator, three nodes were stopped cleanly. One could then read only the copy of its metadata that had rested through the stop, and saved
over the other three. The three committed with a fourth, lost power, and forgot all since their start, so that those copies could be read again. Their marks denied the
commit, and with the fifth node they went on without it, although the fourth had it.

**Cause.** The fix of [H7](h07-a-clean-shutdown.md) counts on two members of each quorum whose marks cannot come back. A node that had found no mark took itself for one. But
the resting copy has none.

**Fix.** A start with no memo that meets a read error in its metadata, or finds only one copy, counts as having withdrawn a mark. One that finds no copy in its files
already waits for W.

**Cost.** If three of a quorum of four start in that way together, writes wait W.

**Test.** Script `memos/a_mark_may_hide_in_copies_that_cannot_be_read`, with planted bug `unread-copies-have-no-mark`.
