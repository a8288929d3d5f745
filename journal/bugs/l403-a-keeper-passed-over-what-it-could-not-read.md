# L403: a keeper passed over what it could not read

**Status: fixed.** Found by a test of keepers on real processes. Release 0.2 has it.

**How it showed.** A keeper that could not read a shelf at its start said that it held nothing, and deleted the file a minute later. A running one forgot a batch at one passing error, and `recover` gave that write up.

**Cause.** The store took every failed read for damage, and never looked again. A failed save also began a new run, which could vouch for nothing.

**Fix.** Such a shelf is *unread*. It is tried every election timeout, shows in the status, and is neither filled nor removed until a leader has released all that could be in it. Meanwhile the keeper's answer names no commit, so its disk is not heard. An error of the disk no longer ends the run, whose memory still knows what it acknowledged.

**Cost.** None on a sound disk.

**Tests.** Scripts `keepers/a_keepers_read_error_passes` and `a_keeper_keeps_a_shelf_that_it_cannot_read`. Storage's `a_shelf_that_cannot_be_read_*`. Planted bugs `an-unread-shelf-is-empty` and `a-read-error-takes-a-batch`.
