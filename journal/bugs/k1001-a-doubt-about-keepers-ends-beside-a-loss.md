# K1001: a doubt about keepers ends, although a write is lost

**Status: open.** Ragged seed 91000522, with keepers, found it at 0bb91fb3.

**How it shows.** A blackout takes a write as in [K1](k01-every-disk-drops-a-write.md). That write needed no keeper. A keeper starts before its disk is mounted, so a possible loss is reported.
Once the disk is mounted, its shut gate shows that no commit rested on keepers. The report ends, and the cluster goes on without the write.
A voter's disk that is mounted late does the same, as in ragged seed 6101001513 at c6b479e7.

**Why it stays.** The report named that entry by chance. The disks are those of an honest blackout, whose doubt must end when it is disproved. One could wait for that disk and report nothing.
The test would then pass and save no write, and a real loss on keepers would go unreported while one of them is blank. So that was not built. The oracle does not excuse it.

**Test,** expected to fail: [`k1001_a_doubt_about_keepers_ends_beside_a_loss`](../../crates/sim/open-bugs/k1001_a_doubt_about_keepers_ends_beside_a_loss).
