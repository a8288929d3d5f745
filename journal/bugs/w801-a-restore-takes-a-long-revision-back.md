# W801: a restore takes a long revision back

**Status: open.** The fix of [W563](w563-a-second-restore-of-0-1-takes-the-revision-back.md) leaves it, as its author noted.

**How it shows.** Release 0.1 restores a backup, which takes the revision to 16 digits. The same backup is then restored by this release.
The revision falls to 13 digits.

**For an operator.** The revision falls if 0.1 took it to 16 digits, and a backup from before that is restored.
What helps: `--bump-revision`.

**Cause.** `clock_revision` picks the short clock by the backup's revision.

**Why no fix is known.** The backup is the same file whether or not 0.1 has restored it since. To take 16 digits for every backup of 0.1
would give wrong answers to clients that round them.

**Tried.** Just that: 16 digits for every backup of version 1. The test passed. But it breaks the promise of at most 14 digits for each such backup, including all that 0.1 never restored.

**Test,** expected to fail: [`w801_a_restore_takes_a_long_revision_back`](../../bug-tests/open/w801_a_restore_takes_a_long_revision_back.py).
