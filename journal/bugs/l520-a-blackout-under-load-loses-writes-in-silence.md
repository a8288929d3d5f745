# L520: a blackout in which disks plainly dropped writes is not reported

**Status: open.** A test of outages on real processes found it.

**How it shows.** All five lose power under load, and each disk drops a different part of its last two seconds. The cluster goes on without the last
writes, although the best disk records a commit that the other four do not reach.

**Cause.** `Table::read` (`health/survey.rs`) looks only for signs beyond the best chain. It never asks how many disks lack what they are known to
have acknowledged. This is the part of [K1](k01-every-disk-drops-a-write.md) that leaves evidence.

**Lead.** Report a possible loss when disks are shown to have dropped syncs, and too few others corroborate the end of the log.

**Test,** expected to fail: [`l520_a_blackout_under_load_loses_writes_in_silence`](../../bug-tests/open/l520_a_blackout_under_load_loses_writes_in_silence.py).
