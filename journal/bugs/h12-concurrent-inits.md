# H12: concurrent inits wedge the cluster

**Status: fixed.** Found by the review of bbff0a6.

**How it showed.** `caulk init` ran on all five machines at once. Some members were founded under one id and some under
another. Every later run failed.

**Cause.** A run's reservation replaces an earlier one's. Each run then told all the members at once to found, and each member
obeyed whichever run had reserved it last.

**Fix.** A run founds the member whose name sorts first alone, and the rest only if that succeeds. That member takes one id, and
tells it to every later run. `--init-if-blank` does the same.

**Cost.** One more round trip and sync.

**Test.** `an_init_that_another_has_overtaken_founds_nobody`, in `crates/lab/tests/operator/commands.rs`.
