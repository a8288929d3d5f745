# L56: a recovery went by the present settings, and not by those of the writes

**Status: fixed.** Found by a test of the core.

**How it showed.** Five members were going from `--survive-power-loss-of rack` to `three`, one at a time. Three that still had `rack` committed a write at once. Two of them lost power, dropped it,
and started with `three`. Their logs showed that the write had not aged, which under `three` means that it was not committed. Four members went on without it, although the fifth had it.

**Cause.** No disk recorded the settings under which its node had made its promises. The handshake compares only running processes. The same mistake was in each rule that reads those settings:

| Change | What was then believed |
|---|---|
| From `rack`, or to a longer `--fsync-window` | That a trio had committed only what had aged, and that permits, away records and marks had aged before they were acted on |
| From `--strict-recovery` | That records rule quorums out, and that a silent learner need not be waited for |
| To `--fsync-window 0` | That the disk had dropped nothing, and that any one copy of the metadata has the newest vote |

**Fix.** The metadata and the memo hold the three settings with which the node was last proven. If it runs with others, its records rule nothing out and its log denies nothing, as if it had given every
permit. That is saved together with the new settings when it is next proven, and ends as it does for a rebuilt node, with a commit under the new settings. Until it is proven, it also recovers strictly if it
was strict, or if its disk has only now been declared honest.

**Cost.** The metadata and the memo changed format, by a few bytes. A node that reboots into other settings needs three serving members or an answer from all five, even after a clean stop. If it recovers
strictly, it waits for learners too. Starting it with the old settings again undoes both. A change of `--strict-recovery` alone has that cost too.

**What a disk cannot show.** It may forget the change itself for `--fsync-window`. And a node that has lost its metadata does not know its old settings, but has every permit anyway.
[The runbook](../../docs/operating/runbook.md#changing-what-caulk-assumes-of-disks) says how to make a change.

**Test.** The scripts in `settings/`, and `a_proven_node_with_other_settings_saves_that_it_has_every_permit` in `crates/consensus`. The model has no change of settings, and the simulator's random schedules make none.
