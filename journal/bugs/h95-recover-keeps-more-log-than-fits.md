# H95: `recover` can keep more log than the members have room for

**Status: open.** It came with the fix of [L44](l44-recover-drops-earlier-records.md). Found by a tester of that fix.

**How it shows.** An entry is lost. Of three members, one has a full disk. Another was down, and has room for the checkpoint, but not for the old log that it missed.
`caulk recover --accept-loss` asks for no flag, and applies a plan that keeps that log. No write is taken. A second run with `--accept-few-copies` is mostly refused, as
if the cluster were recovering by itself. Nothing is lost, and service resumes once a person makes room. With that flag on the first run, it resumes at once.

Also, after a recovery that leaves a gap, a member that has no room for the checkpoint can stay `recovering` while `caulk status` finds nothing to do. That has no test.

**Cause.** The plan checks that there is room for the checkpoint alone. A later run takes a member that is recovering without room for a reason to hope.

**What was tried.** Each member told the command whether it lacked room, and whether for entries before a gap. If too few voters were left, `--accept-few-copies` was let through.
Writes resumed in one of two runs. In the other, the second run was still refused, and the reason was not found. So that was not kept.

**Lead.** Stop before the plan is applied, unless a majority have room for all the kept log that they lack.

**Test,** expected to fail: [`h95_recover_keeps_more_log_than_fits.py`](../../bug-tests/open/h95_recover_keeps_more_log_than_fits.py).
