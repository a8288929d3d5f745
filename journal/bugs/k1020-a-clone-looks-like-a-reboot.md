# K1020: a clone of a whole machine looks like a reboot

**Status: open.** It is fixed for a clone that has a UUID of its own. It is what the fix of [W796](w796-a-member-and-its-image-both-count.md) leaves, as its author noted.

**How it shows.** A clone of a member's machine runs beside it, with the same machine id and paths. Both sides of a partition can take writes if nobody on the original's side has heard of the clone's recovery:

- With `--fsync-window 0`, or if the memory is cloned too, there is no recovery.
- Of five voters, two are enough to vouch for it.
- Those who heard of it can lose power before that has aged.

An image on another machine passes for a clone if its metadata cannot be read at its first start.

**For an operator.** A member and a clone of its machine can both count if the clone has the same machine id, the node [sees no new UUID](../../docs/operating/deploying.md#what-a-machine-remembers), and some peers have not heard of its start. None hears of it with `--fsync-window 0`. Both sides of a partition can then take writes.
What helps: Never run a copy of a member.

**Cause.** Nothing tells the clone that it is not the original.

**Fix.** A hypervisor gives a clone a new `product_uuid`, and [a start that finds one is a move](../telling-a-clone.md). Its tests are
`a_new_uuid_is_one_move_and_an_unknown_one_is_none` and `only_a_uuid_that_differs_from_a_noted_one_makes_a_clone`.

**What is left.** A clone that keeps the UUID or the memory, one made before the UUID was noted, and a node that cannot read the UUID or keep its note, as in most containers.

**Why no fix is known for that.** The clone and its witnesses see just what they would if the member had lost power. To treat every such start as a move would make one returning node and two survivors
wait for the rest of the rack, which promise 5 forbids. It would also take plain Raft's restart from honest disks. A clone with its memory would still pass.

**Test,** expected to fail: [`k1020_a_clone_that_asks_nobody_counts_too`](../../bug-tests/open/k1020_a_clone_that_asks_nobody_counts_too.py).
