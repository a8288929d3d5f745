# W3130: a member that was upgraded in the middle of a restore began with another state

**Status: fixed.** It is what the fix of [W1481](w1481-two-releases-restore-an-old-backup-together.md) left, as its author noted.

**How it showed.** Members of 0.3 agree to begin from a backup of version 1. One of them dies while it unpacks, and is started with a later release. It then unpacked at version 3, without the holds that its peers kept.

**Cause.** What a release makes of a backup was compared only when the members agreed.

**Fix.** It is compared again before the unpacking. If it differs, the member changes nothing, and says to finish with the old release or to restore again. A lone member goes on, since it has no peer to differ from.

**Test.** [`w3130_a_member_is_upgraded_in_the_middle_of_a_restore`](../../bug-tests/fixed/w3130_a_member_is_upgraded_in_the_middle_of_a_restore.py).
