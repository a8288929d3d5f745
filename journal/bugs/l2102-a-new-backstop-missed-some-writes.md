# L2102: a new backstop missed some writes, and so could not keep the later ones

**Status: fixed.** A script of a blackout just after `caulk finalize` found it, before any release had backstops.

**How it showed.** `status` named a backstop, a write was acknowledged, and every voter dropped its last 1.9 s. That write was lost, with a report.

**Cause.** Commits ceased to wait for a keeper once its appointment had aged, and waited again from the heartbeat that settled it. It was not fed in between. For a window afterwards,
the voters could drop those entries, and all that the keeper held lay past a gap.

**Fix.** Commits go on without a keeper whose duty is changing only if it has also failed. The model allows either, since the loss was never silent.

That was not enough. One of 1,000 random stories brought a failed keeper back just before the heartbeat that would have given it up, with the same gap. So a keeper that commits have passed now lapses first.

**Cost.** Such a keeper is a backstop one window later.

**Test.** Scripts `backstops/a_new_one_misses_no_write_on_its_way` and `one_that_returns_as_it_is_given_up_begins_again`. Planted bug `a-new-backstop-misses-writes`.
