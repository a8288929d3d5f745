# K2: after all lose power, the cluster waits for all

**Status: open.**

**How it shows.** All five suddenly lose power, and four return with whole disks. They wait for the fifth, until it returns or a
person runs `caulk recover`. So does a cluster in which three lose power within seconds of a fourth's death, or only one returns of three that ran alone.

**Cause.** The disks that returned may have dropped their last syncs, and the absent node may have the only copy of a write.

**Why no fix can exist.** The four disks look the same whether or not it has. Promises 1 and 5 collide here, and promise 1 goes
first.

**Test,** expected to fail:
[`k02_four_whole_nodes_wait_for_the_fifth`](../../crates/sim/open-bugs/k02_four_whole_nodes_wait_for_the_fifth).
