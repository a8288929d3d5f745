# H513: a fleet's member would not start beside a directory with a date

**Status: fixed.** A test of the fix of W484 found it.

**How it showed.** An operator renamed `cell.1` to `cell.20270109`, to start the member empty. It exited, and blamed the lock. No release had this.

**Cause.** Any higher number passed for the serial of a later lock.

**Fix.** A number that is over 1,000 ahead does not.

**Cost.** A name such as `cell.2` still stops the start, and the error says to move it away.

**Test.** [`h513_a_directory_is_set_aside_with_a_date`](../../bug-tests/fixed/h513_a_directory_is_set_aside_with_a_date.py).
