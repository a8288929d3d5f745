# W574: an STM guard logs a loss that is none

**Status: open.** Found by a test of the operator's tools.

**How it shows.** After a blackout that lost nothing, the guard `mod_revision < R + 1` of etcd's STM makes a node
log that acknowledged writes were probably dropped.

**Cause.** `LostRevisions::report` gets a compare's number from `Command::visit_revisions`, whatever its operator.

**Lead.** Take a bound of `LESS` as evidence only of the revision before it.

**Test,** expected to fail: [`w574_an_stm_guard_logs_a_loss_that_is_none.py`](../../bug-tests/open/w574_an_stm_guard_logs_a_loss_that_is_none.py).
