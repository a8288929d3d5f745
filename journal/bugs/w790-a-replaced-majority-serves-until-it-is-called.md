# W790: a replaced majority serves until it is called

**Status: open.** The fix of [W525](w525-two-sides-of-a-split-never-halt.md) leaves it, as its author noted.

**How it shows.** n1 and n2 stop. n3's disk and two empty ones are recovered at new addresses, and overwrite a key. Against the runbook, n1
and n2 then run again, while the new machines are silent. They answer a linearizable read with the overwritten value, and take writes.

**Cause.** Nothing on the old machines' disks says that they were replaced. They halt only when a call of the new cluster reaches them. Nor do they halt
if the recovery was made before version 3, or from a disk that had lost the end of its log, which looks like an old copy.

**Why no fix is known.** To them the same evidence fits a third voter that is merely dead, and then they must serve.

**Two more cases never halt,** as a test of W525's fix showed on real processes:

- An empty node runs at the old address of a recovered disk. The old side is then in touch with that member, and once it has admitted the empty node it has another
  directory on record. A live cluster that replaced a disk has the same evidence when somebody recovers the discarded disk, or an image of it. To halt would bring
  [H820](h820-a-leftover-of-a-trial-halts-the-live-cluster.md) back. To go by directory until the admission would only race with it.
- The new cluster has another `--initial-cluster-token`. That marks another cluster, and may be all that keeps a trial apart, so its calls are refused.

**Test,** expected to fail: [`w790_a_replaced_majority_serves_until_it_is_called`](../../bug-tests/open/w790_a_replaced_majority_serves_until_it_is_called.py).
