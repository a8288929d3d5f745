# With a full log

A node keeps 2 GB of log. That must not make a restart slow, a repair large, or memory grow. `caulk-lab full-log` checks
each, with five nodes and the load on one machine. No run had a wrong answer or a lost write.

The *usual* state is 100,000 keys of about 430 B, and the *large* state is 1,000,000 keys of 2 kB.

## Restarts and repairs

`caulk-lab full-log --trials NAME`, at 27f5a7c, on one disk. Each figure is one run. The virtual machine had 32 cores, and was
shared with other work: its load was 7 to 11, and up to 31 with the large state.

| `--trials` | `short-restart` | `restart` | `large-restart` | Limit (aim) |
|---|---|---|---|---|
| State and log | Usual, 200 MB | Usual, 2 GB | Large, 2 GB | |
| Read before voting, with `--verify-on-start tail`, MB | 10.8, 10.7, 10.6 | 10.7, 10.7, 10.6 | 10.8, 10.8, 10.8 | 16 |
| All five start cold, until a linearizable read, s | 0.70, 0.52, 0.83 | 0.73, 0.80, 1.33 | 14.0, 11.7, 12.5 | 2 (1) for the usual state |
| Peak memory of a node that is filled at full speed, MB | 161, 167, 164 | 176, 168, 169 | 2,552, 2,540, 2,536 | 256 (128); 2,856 for the large state |
| Peak memory in the restart, MB | 120, 138, 140 | 102, 92, 122 | 2,529, 2,513, 2,508 | The same |
| Fetched for a bit flipped in the log, kB | 1.6, 1.3, 4.9 | 3.7, 0.6, 2.5 | 5.8, 5.6, 21.5 | 256 |
| Fetched for a bit flipped in a checkpoint, kB | 196, 197, 114 | 153, 71, 195 | 77, 176, 194 | 256 |

Every limit is met. The aim for memory is missed, and the aim for a cold start once in six. A damaged chunk of a checkpoint is
fetched whole, and [has at most 192 KiB](../replaying-at-a-start.md) unless it holds one larger value. The limit on
memory does [not hold for every size of value and every load](../large-state-memory.md).

## Transfers under load

A node must finish fetching what it lacks, although the log is trimmed meanwhile. `--trials transfers` runs each case once, at
8,000 writes a second, with 12 MB/s on each link to the receiver. All finished. When the source dies during a repair, three
nodes are left, so writes stall for the fsync window.

| | Trimming to 100 MB, at 27f5a7c as above | Trimming to 2 GB (`--transfer-log-size 2GB`), at 592f208 on 6 cores |
|---|---|---|
| Three segments missing | 3.6 s | 3.0 s |
| and the source dies, or the receiver loses power | 3.0 s, 4.2 s | 2.7 s, 3.1 s |
| A wiped node | 11.6 s | 126 s |
| and the source dies, or the receiver loses power | 14.6 s, 23.0 s | 154 s, 114 s |

## An hour's soak

`--trials soak --soak 1h`, at 592f208, on a virtual machine of 6 cores: one run at 8,000 writes a second. Disk use
levelled off at 2,416 MB and memory at 153 MB, over 67 checkpoints, and no call failed. The longest gap between
acknowledgements was 25.9 ms, against a limit of 50. The hour has not been repeated since segments are [recycled](../recycling-segments.md).

[Two of three earlier hours missed that limit](gaps-in-the-soak.md), and one of those was never
explained. So the soak now says, for each long gap, whether processors or the disk stalled, and how near a checkpoint or
a trim was. Its probes, which the earlier hours lacked, wake every processor and sync the disk up to 200 times a second.
