# S1024: a preview that failed showed no change to users

**Status: fixed.** A review of the fix of [S870](s870-recover-undoes-a-revocation.md) found it, and so did a test of the operator's tools.

**How it showed.** If a member failed to list the entries that are given up, or the list was cut short, `caulk recover --accept-loss` undid a revocation unasked.

**Cause.** No list counted as an empty one.

**Fix.** A cluster with users then needs `--accept-old-access`, or another run.

**Cost.** So does one that gives up writes to over a million keys, where the list ends.

**Test.** Script `forced_recovery/a_failed_preview_undoes_no_revocation_unasked`. Planted bug `a-failed-preview-shows-no-access`.
