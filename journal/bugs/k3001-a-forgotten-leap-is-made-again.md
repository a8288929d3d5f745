# K3001: after two blackouts and the loss of most metadata, the revision can fall

**Status: open.** It is fixed under the default `--after-blackout report`. The model found it (`Roster` seed 5,113,145), and a script has since shown it on the real node.

**How it shows.** A blackout takes the first writes after an earlier blackout, and most voters also lose their metadata. Nothing then shows the first leap of the term, so the second is the same.
The two [gaps](../revision-gaps.md) differ only by a part that comes from the clock, and that wraps around every 10,000 s. In the script, a write got revision 4,049,665,997 after a vanished one had had 4,058,322,032.

**For an operator.** Under `--after-blackout resume`, the revision can fall if a second blackout takes the first writes after another, and most voters lose their metadata in it.
What helps: Keep the default.

**Fix, under the default.** `caulk recover` keeps the history only if a majority of the voters know their terms. Otherwise it begins a new era, whose revisions go by the whole clock.

**Cost.** After a blackout in which a majority are left with one copy of their metadata or none, the recovery compacts the history, although it gives up no known write.

**Why the rest stays.** The disks after the second blackout can be, byte for byte, those after the first. So no rule that reads them can leap further, and only the clock differs. A gap that went by the whole clock would
make revisions depend on it after every blackout, when it is least to be trusted ([K891](k891-a-wrong-clock-is-later-than-the-backup.md)). To report the blackout instead is what the default does.

**Tests.** Expected to fail: [`k3001_a_forgotten_leap_is_made_again`](../../crates/sim/open-bugs/k3001_a_forgotten_leap_is_made_again). Of the fix: the script `revisions/a_forgotten_leap_is_not_made_again`, and the planted bug `a-forgotten-leap-keeps-the-history`.
