# H1114: a founder is taken for its own image

**Status: fixed.** The fix of [W796](w796-a-member-and-its-image-both-count.md) caused it, and the tests found it.

**How it showed.** `caulk init` was killed after it had founded one member, and run again 20 s later. The others said that another machine
had run as them, and a loss was reported.

**Cause.** They had begun incarnations while they tried to join. Their founding forgot those, and the first member did not.

**Fix.** A founding on a directory that has been in use begins a new incarnation.

**Test.** `init_can_be_killed_after_any_request_and_run_again`.
