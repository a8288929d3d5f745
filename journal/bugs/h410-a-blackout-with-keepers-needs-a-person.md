# H410: every blackout that takes the keepers needs a person

**Status: open.** It is the price of [L400](l400-a-staggered-blackout-lost-kept-writes.md), and the lesser bug.

**How it shows.** All voters and keepers lose power, and return with sound disks. The cluster reports a possible loss. `caulk recover` keeps every write.

**Cause.** A restarted keeper cannot deny that it was counted for a commit which its disk then dropped.

**Lead.** Give a keeper a gate: its disk says that it was counted for nothing further, and it counts only W after erasing that. It needs a new format version, and makes writes pause for about 3 s when two voters fail.

**Tests.** `open-bugs/h410_*`.
