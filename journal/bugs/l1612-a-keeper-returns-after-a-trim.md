# L1612: a keeper that returns after a trim shows no loss

**Status: fixed.** Found by seed 190 of `aftermath --keepers always`, at 46c33973. In release 0.3 no late keeper shows a loss.

**How it showed.** Every voter's disk drops a write in a blackout, which is [K1](../../docs/operating/limits.md). A keeper's honest disk names that commit, but the keeper stays down, and the voters go on without it.
When it returns, the cluster halts and reports the loss. But if the log had been trimmed past that entry by then, nothing was reported. The write is gone either way.

**Cause.** A leader compares the keeper's commit with its own chain of entries, and knows nothing of that chain before its trim point.

**Fix.** The term leaps after any recovery that may have lost a commit. From version 4, the first leader after a leap notes in its configuration the last entry before the leap, and its own term.
A commit that ranks between the two is not in the history. The record is in the very entry that follows the leap, so no power cut can keep one and drop the other. Every trim states the configuration again.
A forced recovery clears the list, since it may keep the keeper's branch.

| Option | Verdict |
|---|---|
| Report any commit of a term before a leap. It needs no new byte | A keeper that is late after an honest blackout would halt the cluster. The model's `AnyLeapIsALoss` |
| Trim nothing until every keeper has been heard | A dead keeper would fill the disks |
| Keep every corner of the chain | Each election adds one, without bound |
| Keep the leaps in the metadata | A wiped or jumping member would need them sent in a new message. The configuration already goes everywhere |
| Keep only the last leap | A second blackout hides the first. The model's `OnlyTheLastLeap` |
| **Keep the last 16 in the configuration, if it has keepers** | Chosen |

**Cost.** At most 20 bytes for each leap, in each copy of the configuration. A cluster without keepers pays nothing.

**What is left.** Nothing is recorded at version 3, and a keeper that stays away through 16 more blackouts shows no loss in the first. A commit that vanishes without a leap, as when old images are put back
([K5](k05-an-image-looks-like-a-power-loss.md)), is shown only until the trim.

**The oracle.** It once ceased to ask for the report when the voters said that they had trimmed, which a second reader rightly called a wider excuse. It then counted such seeds under this bug. Now it fails them.

**Tests.** Script `drops/a_keeper_that_returns_after_a_trim_still_shows_what_was_dropped`. Planted bugs `a-trim-hides-a-leap` and `a-leap-passes-over-its-start`. The model in `leaps.rs`.
