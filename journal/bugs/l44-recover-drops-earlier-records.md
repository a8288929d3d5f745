# L44: `recover` drops the intact records before a lost entry

**Status: open.** Found by a tester of the operator's tools.

**How it shows.** One entry is lost on every disk, and `caulk recover` goes on from a state in memory or a checkpoint that is past it. Keys and leases
lose nothing. But the log is trimmed up to that entry, so the log service's records before it can no longer be read, and their receipts are `trimmed`.
The intact ones are set aside, and `caulk aside` prints them. The plan used to say that no entry was given up. It now names those records.

**Cause.** A node serves only with a log that has no gap.

**Lead,** not tried. The log could have a gap that is on record, which repair, the scrubber and readers would all have to pass over.

**Test,** expected to fail:
[`l44_recover_drops_the_records_before_a_lost_entry`](../../bug-tests/open/l44_recover_drops_the_records_before_a_lost_entry.py).
