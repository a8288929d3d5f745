# H982: with disks that are declared honest, members that have moved wait for absent ones

**Status: open.** It is the price of the fix of [W892](w892-a-moved-image-is-trusted-at-once.md), and a test of that fix found it. 0.2 does not have it.

**How it shows.** Under `--fsync-window 0`, five voters stop cleanly. Three return, two of them with another run directory, data path or container. No write is taken.
The same holds for two of three voters, if one has moved.

**For an operator.** With `--fsync-window 0`, a bare majority of intact disks can wait for absent members, if some have a new machine, container, path or run directory.
What helps: Move one member at a time, while all others run. Bring the absent back, or run `caulk recover`.

**Cause.** A member that has moved counts only once it has heard from every quorum that its original can be in.

**Why it stays.** A disk that has moved looks like an image whose original still runs with the absent members. 0.2 trusted it, and both sides then took writes. No cure was built.

**Test,** expected to fail: [`h982_moved_honest_disks_wait_for_absent_members`](../../bug-tests/open/h982_moved_honest_disks_wait_for_absent_members.py).
