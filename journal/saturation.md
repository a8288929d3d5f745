# Saturation, and the heavier mixes

All figures are from a virtual machine of 8 cores that held the five nodes and the generator. Its neighbours moved one and the same
build between 47,000 and 102,000 writes a second, so only runs made in turn are compared, and shares of a profile.

**What limits it.** At `baseline`, 87,600 writes a second kept the leader's thread 76% busy, the followers' 40%, the threads that serve
clients 37%, and both of the generator's 84%. The leader's thread also waits for its disk, so it is the limit of the cluster; on 8 cores
the generator's two threads were a limit too (97% with 5,000 clients), and it now has three. The leader's 8.7 µs a write were mostly
spent waiting for memory: about 40% of the samples were in the tree, and the largest part of that in `memcmp`, fetching fences that each lay
in an allocation of their own.

**What was kept** (67afea0). A branch has eight bytes of each fence beside the child, taken after the prefix that its fences share, so a
look-up seldom follows a fence's pointer. And before 32 commands are executed or entries applied, their keys are walked down the tree
together, a level at a time, so that the misses overlap. That uses plain loads, since a prefetch needs `unsafe`. The tree fell to about 22%
of the leader's samples. Three runs in turn, with the other changes up to 36828d1: 69,200 to 76,900 writes a second, against `baseline`'s
61,700 to 65,600 and etcd's 15,100 to 16,600. What is left is flat: no function has a tenth, and the largest is the allocator's.

**What was not.**

| Tried | Hoped for | Found |
|---|---|---|
| At most 128, 256 or 512 commands in a batch | Leader and followers working at once, not in turn | 63,800, 73,800 and 74,700 writes a second, against 74,900 with 4,096 |
| Huge pages once the state passes 4 MB (6e87e78) | A fifth more, as two runs had shown | Those runs had given them to the generator too, on a machine whose speed drifted. Three runs in turn: 97,400, 90,100, 89,700 with them; 101,900, 92,400, 91,300 without. They cost an idle node 2 MB at best, and 5 MB if refused only after the flags are parsed |
| Reads waiting for the batch that a busy leader will probably send (ed4fd60) | Far fewer rounds of confirmation in the read-heavy mix | 937, 998, 980 µs a write against 974, 1,014, 1,005. Most reads rode on a batch already. Its first version also held them back when a batch had just been made, and lost a fifth at saturation |

**The aim of ten times etcd is not met,** and tuning will not meet it. It needs 4 µs or less of the leader's thread for a write, which means
taking the decoding, the sending and the sync off that thread. And five nodes at 250,000 writes a second write 1.4 GB/s to the one disk.

**The mixes** were better than etcd's at `baseline` already. Their CPU goes where the usual mix's does: 40 to 60% in the kernel, on wake-ups and
sockets. In the mix with 5,000 watchers, finding a change's watchers is under 2% of a follower's samples.

**Past saturation.** Offered 8,000 writes of 64 kB a second, a cluster took about 1,750 and answered the rest "too many requests". The
largest node peaked at 722 MB in 15 s, and at 805 MB in 60 s, with a state of 128 MB. Requests are bounded in bytes, and so are
[unread answers](client-port.md). etcd, offered the same for 18 s,
grew to between 6 and 10 GB a node, and the kernel killed two of them.

**Unfair things that `compare` did.** Our allocator turns huge pages off for its process, and etcd inherited that. The removal of one run's
files fell into the next run, which was the other system's. A run of 30 s held none of caulk's checkpoints. All three are mended.
