# W190: `caulk status` said to mount a disk that was mounted

**Status: fixed.** [A check from outside](../findings/checking-the-faster-starts.md) found it.

**How it showed.** All five lost power, and one's metadata was put back from a copy, in place. The cluster rightly waited for "the disk on record". The advice
named only a missing mount, a wrong `--data-dir` and a disk that is gone, none of which the operator could find.

**Cause.** A node takes files that were put back for a copy, and so for another directory. The advice left that case out.

**Fix.** The advice and the node's own `detail` name it, and say that `caulk recover` is then the way out. They do not say which case it is: a node knows that its files
were copied only until its next save, and a copy may also stand beside an original that can still be mounted.

**Test.** `a_wait_for_a_disk_that_is_mounted_has_a_way_out`.
