# H622: very short keys fill the stated disk for good

**Status: open.** A test of full disks on real processes found it.

**How it shows.** A member has the disk that the manual asks for, and 400,000 keys with four bytes of key and value each. A checkpoint finds no room,
so the log is not trimmed, and every write is refused. Nothing is lost.

**Cause.** `needed_disk_bytes` and the manual count only keys and values. A checkpoint also has each key's revisions and its place in the log.
And `is_checkpoint_due` lets the log grow to four times a state that it counts with 48 bytes more for each key.

Ordinary keys end the same way if a full disk gets its room back in steps, each of which the log takes.

**Lead.** Keep the next checkpoint's room from the log, and refuse writes that add keys before that is gone. To count each key's header in the
manual would only weaken the promise.

**Tests,** expected to fail: [`h622_room_that_returns_in_steps_goes_to_the_log`](../../bug-tests/open/h622_room_that_returns_in_steps_goes_to_the_log.py) and
 [`h622_very_short_keys_fill_the_stated_disk`](../../bug-tests/open/h622_very_short_keys_fill_the_stated_disk.py).
