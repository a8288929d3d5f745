# W62: a recovery that gave up no record ended a tail

**Status: fixed.** A test of the fix of [W47](w47-a-tail-that-missed-nothing-was-trimmed.md) found it. That fix caused it.

**How it showed.** `caulk recover` gave up one put. `caulk log tail` reconnected, and ended with "the receipt is contradicted by the history",
as it does when records are lost.

**Cause.** An empty page had moved the tail's place on to the put.

**Fix.** If its place is contradicted, the command goes back to the last record that it printed, or to where it began if there is none. It ends
only if that is refused too. `log.proto` tells other clients to do the same.

**Cost.** The entries since that record are read again. If it has been trimmed, the tail still ends, for nobody can tell what it missed.
A tail from zero goes back only as far as its first page, and ends if that place was given up. At first it began again from zero, and a test showed that it could then pass over a trimmed record.

**Tests.** [`w62_a_recovery_of_no_record_ends_a_tail`](../../bug-tests/fixed/w62_a_recovery_of_no_record_ends_a_tail.py). `a_reader_from_zero_does_not_go_back_there`, in `crates/cli/src/log.rs`.
