# W790: a replaced majority serves until it is called

**Status: open.** The fix of [W525](w525-two-sides-of-a-split-never-halt.md) leaves it, as its author noted.

**How it shows.** n1 and n2 stop. n3's disk and two empty ones are recovered at new addresses, and overwrite a key. Against the runbook, n1
and n2 then run again, while the new machines are silent. They answer a linearizable read with the overwritten value, and take writes.

**For an operator.** A majority of replaced machines that runs again answers with old values, and takes writes, until a call from the new cluster halts it. It does not halt if the recovery was made from an old image, or from a disk that it had already replaced.
What helps: Keep replaced machines off.

**Cause.** Nothing on the old machines' disks says that they were replaced. They halt only when a call of the new cluster reaches them. Nor do they halt
if the recovery was made before version 3.

**Why no fix is known.** To them the same evidence fits a third voter that is merely dead, and then they must serve. To wait for it would break promise 5 whenever a majority restarts beside a dead voter, which is
far more common than a replaced majority that is switched on again.

Three cases in which they never halted are [fixed](w1021-a-replaced-majority-never-halted.md). Two are left, which have just the evidence of a rehearsal, so that to halt would bring
[H820](h820-a-leftover-of-a-trial-halts-the-live-cluster.md) back: the recovery was made from an old image, or from a disk that the old side had already replaced.

**Test,** expected to fail: [`w790_a_replaced_majority_serves_until_it_is_called`](../../bug-tests/open/w790_a_replaced_majority_serves_until_it_is_called.py).
