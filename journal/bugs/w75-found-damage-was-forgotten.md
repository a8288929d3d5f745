# W75: a node forgot damage that it had found, if the save failed

**Status: fixed.** Found by a test of the core.

**How it showed.** A follower's disk was full, and its scrubber found 300 flipped bits in old log. From then on it was in service and out of it three times a second, and it voted, unrepaired. With the same entries ruined
on every disk, no loss was reported.

**Cause.** The list of holes no longer fitted in the metadata, so the save failed, and the disk was opened again. That reads only the old metadata and the newest log. Any failed write of that save did the same.

**Fix.** The process remembers where it has found damage until that is saved. Each opening reads that place again before the node says a word.

**Cost.** A node that cannot save its damage now stays out of service until its disk works or has room. At first it also hid a loss ([H895](h895-unsaved-damage-hides-a-loss.md)). On a full disk that is [K11](k11-no-room-for-a-repair.md). It reads the place again
four times a second meanwhile. If the process ends before the save, the damage is unread again, which is [K4](k04-damage-that-nobody-has-read.md).

**Test.** Script `regressions/damage_is_not_forgotten_if_its_save_fails`.
