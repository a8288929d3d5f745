# Two refusals that the oracle wrongly called needless

**Symptom.** At commit 0785927, harsh seeds 771200629 and 771203771 ended in "needless refusal": the cluster reported that an
entry was perhaps lost, and the simulator's oracle saw no reason for that. No acknowledged write was lost in either, and no client
got a wrong answer. Replay one with `caulk-lab sim --climate harsh --first-seed 771200629 --seeds 1 --trace`.

**Background.** A node that has lost power tells its peers the highest entry that it *may* have acknowledged. If a majority may have
acknowledged an entry of which no copy is left, the cluster refuses to go on, because that entry may have been committed. The oracle
knows whether it really was. If it was not, the oracle excuses the refusal only when a fault destroyed the entry and a majority has
cause for doubt. In both seeds the nodes followed the protocol, and the oracle had lost track of one of those two facts.

## Seed 771200629: a failed sync can look like rot

Three members; n1 is cut off.

1. The leader, n2, writes entries 2 and 3 in one batch. The sync fails, and all of the write lands except its first six bytes.
2. n2 and n3 lose power, so n2 forgets that it never sent that batch. n3's log file is deleted.
3. n2 starts, and finds a bad header with entry 3 intact behind it. Unwritten space holds a known pattern, the fill, and one whole
   8-byte word of it proves that a write was never finished. Six bytes prove nothing. So n2 may have acknowledged entry 2.
4. n3 has no log, and may have acknowledged anything. That makes a majority, and the cluster reports entry 2 as perhaps lost.

**The refusal cannot be avoided.** Had n2 and n3 committed both entries, and had the header then rotted on n2, the evidence would be the
same, and going on would lose an acknowledged write. The script `a_rotten_header_looks_like_a_tear` tells that story.

**Cause.** The oracle already knew that a torn write which shows no fill counts as a destroyed entry, but applied that to power losses
only. A failed sync tears writes in the same way, and reaches the oracle by another path.

**Fix.** The same rule now holds for both (`Oracle::handle_failed_sync`). It covers only an uncommitted entry that was whole before the
sync, is not whole after it, and shows no fill. The script is `a_failed_sync_tears_like_damage`. Chance produces such a tear too rarely
for a script to wait for it, so scripts can now ask for one: `syncs-fail n1 undo=4`.

## Seed 771203771: a memo stays on its machine

Five members. The memo is the small file that a node keeps in its machine's memory. Among other things it says where the log ended.

1. The leader, n3, writes entries 37 to 41 and notes them in its memo. It crashes before anyone else has them.
2. An older copy of n3's directory is put back, and the disk is moved to a second machine. There n3 recovers up to entry 36, and serves.
3. All five lose power; for n3, that is the second machine. n2's log file is deleted, and the block after n4's last entry has been zeroed.
4. n3's disk goes back to the first machine, whose memo still names entry 41. These are not the files that the memo was written for, so
   n3 does not try to tell which is newer, and says that it may have acknowledged entry 41. With n2 and n4, that makes a majority.

**The refusal follows the protocol.** A memo of another directory may raise what a node admits to, and never lower it (R6). This is a
cautious choice, and we have not shown it to be forced. Ignoring what the machine remembers of other directories lets the cluster go on in both scripts below, but
breaks `an_older_copy_is_put_back_twice`.

**Cause.** The oracle allowed for a node that remembers entries which its disk has lost, but dropped that allowance as soon as the member
served again, on any machine. Serving overwrites only the memo of the machine on which it happens.

**Fix.** The oracle keeps that fact for each machine (`left_in_memo`), until the member serves there or that memo is gone. As before, it counts
only if the disk really held the entry and the node has saved a bound that high. A wipe in place of the older copy caused the same
false alarm, so there were two scripts: `a_memo_outlives_a_disk_that_was_put_back`, and one for a wipe, which fe7b2b7 removed.

## Numbers

Both fixes make the oracle excuse more, so we measured how much more, on the 10,000 harsh seeds from 771200000 (about 150,800 crashes).

| | Before | After |
|---|---:|---:|
| Violations | 0 | 0 |
| Needless refusals | 2 | 0 |
| Correct refusals | 931 | 931 |
| Excused: an entry was finished, never acknowledged, and is gone | 127 | 129 |
| Excused for any other reason | 816 | 816 |

In both seeds `caulk recover` then keeps every commit. Each of the three scripts fails without its fix.

Neither case involves loans, stays, greetings or permit serials: the scripts give the same output with loans switched off. The first will
remain for as long as the log's format does. The second goes away if a node stops taking its bound from another directory's memo.
