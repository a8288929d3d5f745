# S5: `caulk recover` could turn authentication off, and did not say so

**Status: fixed.** Found by the review of bbff0a6.

**How it showed.** An entry from just before `auth enable` was ruined on all five. After `recover`, anybody could read and write every key.

**Cause.** The entry that turned authentication on was given up with the rest, and the preview listed only keys.

**Fix.** Each node's directory names the entry from which it has seen authentication on ([S4](s04-recover-needed-no-user.md)). Unless that is in what
is kept, the plan says "Maybe open", and the command refuses without `--accept-auth-off`. That works even if the entry itself cannot be read. It cannot
simply keep authentication on, since the root user may be given up too. The preview lists the users and roles that given-up entries changed.

**Cost.** A cluster whose authentication was turned off on purpose needs the flag too.

**Test.** `recover_does_not_turn_authentication_off_unasked`. Planted bug `recovery-opens-the-cluster`.
