# W2901: a clean restart ended a quiet watch whose key changed meanwhile

**Status: fixed.** The fix of [W2703](w2703-a-clean-stop-sends-progress-that-nobody-needs.md) caused it, and a test of that fix on real processes found it. No release had it.

**How it showed.** A watch followed one quiet key among a thousand busy ones, or in a cluster that was not finalized. Its member stopped cleanly, and the key changed before the watch had resumed. It was told "compacted".
So was a watch whose place was trimmed during the restart, and one whose marks were joined with those of new neighbours.

**Cause.** The stop asked whether the watch could resume at that instant. A key's own revision shows that only until its next change, and no time was allowed for a trim.

**Fix.** A stop sends no progress only if the watch's place is in the newer half of the history, or the footprints show that it is quiet and have four times the room that sets it apart from its neighbours. Marks now age at that middle too, so that a change just before a trim hides no quiet time.

**Cost.** Where footprints cannot tell, a watch in the older half of a trimmed log gets a message without events, as it did from 0.4.

**What is left.** If keys of very many new shapes appear beside a quiet prefix while its watcher reconnects, they can still use up that room. That is [W2900](w2900-a-quiet-prefix-among-busy-ones-ends-at-a-kill.md) after a clean stop.

**Tests.** `a_watch_outlasts_a_clean_stop_whatever_happens_while_it_resumes` and `a_watch_outlasts_a_clean_stop_in_which_its_neighbours_become_more`.
On real processes, [`w2901_a_clean_stop_ends_a_watch_whose_key_then_changes`](../../bug-tests/fixed/w2901_a_clean_stop_ends_a_watch_whose_key_then_changes.py) needs the message at the stop.
