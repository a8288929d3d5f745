# H1440: a disk that was too full to open did not say that it was full

**Status: fixed.** A script found it, when a change had made the metadata larger.

**How it showed.** A member could not save its metadata for lack of room. It was `repairing`, and its status did not have `disk_full`, so `caulk status` did not ask for room.

**Cause.** Only an open disk was asked whether it is full.

**Fix.** A closed one is full if that is why it was closed.

**Test.** The script `forced_recovery/h1440_a_disk_too_full_to_open_says_that_it_is_full`.
