# H727: a plan kept a keeper that could never count

**Status: fixed.** Found by a test of the operator's tools.

**How it showed.** Three voters lost one keeper's machine, with none to spare. `release` of the other keeper's machine then failed for ever.

**Cause.** The plan asked whether keepers would help only of new ones.

**Fix.** It also removes those that no longer help.

**Test.** [`h727_a_lone_keeper_is_kept.py`](../../bug-tests/fixed/h727_a_lone_keeper_is_kept.py).
