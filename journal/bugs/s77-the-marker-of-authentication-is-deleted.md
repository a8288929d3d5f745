# S77: members whose marker of authentication is deleted let anybody run `recover`

**Status: open.** Found while fixing [S76](s76-checkpoints-alone-let-anybody-recover.md).

**How it shows.** The empty file `authentication*` is deleted on every member that answers, and their machines reboot. They have other files left than checkpoints, but cannot load their state.
Anybody who could run `caulk recover` before authentication was on can run it again, and is not warned if that turns authentication off. One member that still knows tells the others.

**Cause.** On a disk, only that file says that authentication has been on. Its absence counts as "never".

**Lead,** not tried. A marker could say "never" too, so that a directory with data and neither marker counts as guarded. Every new directory then needs one more file.

**Test,** expected to fail:
[`s77_the_marker_of_authentication_is_deleted`](../../bug-tests/open/s77_the_marker_of_authentication_is_deleted.py).
