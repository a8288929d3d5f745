# W1280: `recover` gives up the log from before a jump

**Status: open.** A test of the fixes to catching up found it on three real nodes. Release 0.2 has it too.

**How it shows.** A member returns after the others have trimmed its log, jumps, and is fetching a checkpoint when the other disks are lost. `caulk recover` goes
back to its last checkpoint, or keeps nothing if it has none. The acknowledged writes after that are intact in its older segments. They are not listed or set
aside, and are deleted. If one of them deleted a user, that user signs in again, and `--accept-old-access` is not asked for.

**Cause.** `Log::adopt` forgets the entries before the new chain's start, and a boot searches only from the trim point on. Their files are kept for just this case,
but neither the plan nor the preview hears of them.

**Lead.** Search those files when `caulk recover` asks what a member holds.

**Test,** expected to fail: [`w1280_recover_gives_up_the_log_from_before_a_jump`](../../bug-tests/open/w1280_recover_gives_up_the_log_from_before_a_jump.py).
