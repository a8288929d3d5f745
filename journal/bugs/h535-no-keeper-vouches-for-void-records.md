# H535: no keeper can vouch for a majority whose records are void

**Status: fixed.** That needs version 3. A test of outages on real processes found it.

**How it showed.** A rack of three loses power, and returns with whole logs but a flipped bit in each copy of its metadata. Two voters and both keepers
never stop. A loss is reported, since no keeper is known to have run ever since.

**Cause.** Only a majority's own rosters name the runs of keepers that may vouch for it (`health/keepers.rs`), and void records name none. Records are
void too on a disk that returns to a machine with an old memo.

**Fix.** A leader tells each keeper where its log ends. Once a run hears of a commit beyond the first end that it was told, it knows of a committed entry
that is younger than itself. Whatever an earlier run was counted for lies before that, so it speaks for them all. If every listed keeper does, a majority is
cleared without its records. The witnesses' rosters were rejected for this: a deposed leader can name a run that began after a commit which it lacks.

**Cost.** None. It does not help if nothing was written since a keeper last started ([H831](h831-a-blackout-finds-the-gates-open.md)).

**Tests.** Programs `h535_*`. Script `keepers/keepers_that_ran_throughout_vouch_for_void_records`. Planted bugs `any-run-covers-all` and
`one-keeper-covers-all`. Model `Gates` and `AnyRunCovers`.
