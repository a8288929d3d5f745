# W63: the trim passed a tail that was waiting for a record

**Status: fixed.** A test of the fix of [W47](w47-a-tail-that-missed-nothing-was-trimmed.md) found it.

**How it showed.** With `--retain-bytes=8MiB`, a connected tail had had every record. Keys were written quickly, and it was told that its
records had been trimmed.

**Cause.** The node holds a tail's call for a third of `--request-timeout`, and its place stood still for that long, however the log grew.

**Fix.** The wait also ends whenever the log has grown by a quarter of `--retain-bytes`.

**Cost.** An empty page more for each tail at those times.

**Test.** [`w63_the_trim_passes_a_waiting_tail`](../../bug-tests/fixed/w63_the_trim_passes_a_waiting_tail.py).
