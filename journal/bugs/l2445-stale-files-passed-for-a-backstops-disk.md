# L2445: stale files under a late mount passed for a backstop's disk

**Status: fixed.** A test of keepers and blackouts on real processes found it, at 5d6fa5e9.

**How it showed.** The keeper had once started before its mount, and left a few files under it. After a blackout the mount was late again. The voters went on without 80 to 141 writes that the real disk had, and reported nothing.

**Cause.** A survey took any directory that named a commit for the keeper's.

**Fix.** From version 5 the configuration names the directory that is on duty. No other counts for a commit, or is heard by a survey. At version 4, a directory is not heard if it ends before a gate that a voter remembers, and lacks that life. [The design](../a-whole-backstop.md) has the options.

**Cost.** If the last backstop returns on another directory, writes pause for 2.5 s even if it was back at once. `caulk finalize` takes the backstops through 2 s in which they are waited for, but are no proof.

**What is left.** A copy of the directory has its id. It is recognised only if it ends before a gate that a voter remembers ([K1900](k1900-a-keeper-breaks-its-declaration.md)).

**Test.** The two scripts `l2445_*`, the model's `backstop_disks.rs`, and the planted bugs `any-directory-is-the-backstops` and `any-directory-backs-a-commit`.
