# H1101: containers share a keepsake

**Status: fixed.** A rerun of the fleet tools' reproductions found it, in the fix of
[W791](w791-an-empty-cluster-serves-until-it-is-called.md).

**How it showed.** Containers shared `/var/tmp`, and had one path for different data directories. A founding in one was refused for the
members that another had.

**Cause.** A keepsake was named after the data directory's path alone.

**Fix.** It is named after `--run-dir` too, which such containers must already keep apart.

**Cost.** A member whose `--run-dir` changes just as its disk goes missing remembers nothing, like a new machine
([K890](k890-a-new-machine-founds-a-second-cluster.md)).

**Test.** [`h1101_containers_share_a_keepsake.py`](../../bug-tests/fixed/h1101_containers_share_a_keepsake.py).
