# L2880: a change from `resume` to `report` let an old mark hide a loss

**Status: fixed.** A test of [the proof after a blackout](../proof-after-a-blackout.md) showed it on real processes, before any release had that.

**How it showed.** Under `--after-blackout resume`, a voter restarted cleanly and acknowledged writes at once. Within 2 s every voter lost power and dropped those writes. They came back under `report`,
and went on with no report.

**Cause.** The power cut brought the voter's mark of a clean stop back. A survey judged a mark by the setting that its voter had at the time of the survey. What matters is the setting of the start that followed the mark.

**Fix.** A voter that demands proof leaves a *binding* mark, and only that kind is proof by itself. Any start sits out a binding mark, whatever its own setting. A stop leaves a binding mark again while an earlier one could come back.
Marks from before version 5 are never binding. The flag in memory that told a presumed mark from a real one is gone, since the saved kind now says that.

| Option | Verdict |
|---|---|
| Sit out every mark under `resume` too | It adds 2 s to every clean restart of those who chose `resume` to avoid such costs |
| Believe no mark that was left under `resume`, and change nothing else | A mark that was left under `report` fails in the same way, if one start under `resume` lies between |
| **A second kind of mark** | Chosen |

**Cost.** The first start under `resume` after a stop under `report` is ready 2 s later. So is any start at version 5 that fails to read a copy of the metadata.

**Tests.** Script `proof/a_change_of_the_setting_hides_no_loss`, and the model's `marks.rs`. Planted bugs `any-mark-is-proof` and `resume-acts-under-a-binding-mark`.
