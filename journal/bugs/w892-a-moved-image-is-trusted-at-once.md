# W892: with disks that are declared honest, an image on another machine counted at once

**Status: fixed.** It is the part of [W796](w796-a-member-and-its-image-both-count.md) that that bug's first test staged.

**How it showed.** Under `--fsync-window 0`, a second machine started as n3 on an image of its disk, and reached only n2. The two took writes, and so
did n1 with the first machine.

**Cause.** The row `HonestDisk` proved any node whose disk was whole, even if the disk said that it had last run on another machine.

**Fix.** Such a node is unproven, as with any other window. So it counts only once it has heard from every quorum that its original can be in.

**Cost.** With `--fsync-window 0`, a member whose machine id, data path or run directory has changed surveys its peers first. Of three voters, both
others must then answer ([H982](h982-moved-honest-disks-wait-for-absent-members.md)). A container with no machine id goes by its host name.

**Test.** [`w892_a_moved_image_is_trusted_at_once`](../../bug-tests/fixed/w892_a_moved_image_is_trusted_at_once.py).
