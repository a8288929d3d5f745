# Tests that failed by chance

One run of CI failed only because H55's program broke before its verdict. So `bug-tests`, the audit's share and the Kubernetes test were
run in loops, on 32 cores under a load of 40 to 300. Some rounds of `bug-tests` were made worse: `until` polled every millisecond, two starts in five
came up to 0.5 s late, and one node at a time was paused for up to 120 ms.

| Test | Failed | Cause |
|---|---|---|
| H55's two programs | 1 of 80 | They killed n2 as soon as n3 had a leader. n1 and n3 suffice for that, so n2 could still be unproven. It then rightly waited for n3 |
| L850's program | 4 of 6, with pauses | A commit needs four of five. The fifth had acknowledged none of the four writes, so no stamp caught its disk |
| The audit's `storm-outages` | 1 of the first 9 | Four disks were on record for dropping syncs. The audit deleted the files during the blackout, which is too late since [L1109](../bugs/l1109-a-cache-that-is-mended-during-a-blackout-hides-a-loss.md) |
| The same | 1 of the first 9 | The blackout staged [K3](../bugs/k03-a-loss-that-may-be-none.md). Only the leader's disk tore, in entries that its metadata named and that had reached nobody else |

In each case caulk did as its manual says. [The changes](changes-to-the-tests.md#against-failures-by-chance) are to the tests.

Both of the audit's cases were then staged on purpose. With four disks on record, the blackout broke P5 and P6 unless they were mended first, and held
if they were. With the followers killed 0.5 s before the leader, K3 came in two runs of two, and `caulk recover` kept every write.

**L734's program** had shown nothing since the fix of L969, which keeps members of 0.1 from their verdict. Now their peers run 0.2 until then, two of them on read-only disks, so
that nobody is elected. Without L734's fix it lost the key in three runs of three.

**H185's program** failed once, and there caulk was at fault: [S1200](../bugs/s1200-lists-in-json-had-a-third-copy.md).

**`chaos` deletes `drops-syncs` too late as well.** A step that mended disks between rounds was built, and then dropped: in 335 rounds it never found enough on record.

**W62's program** failed once, with pauses, because the command that it had stopped ran on. That was at the end of the shell that had started the loop. The
kernel then continues the stopped processes of a group, so this is put down to the loop. It did not recur.

**After the changes,** H55's programs did as expected in 66 runs, and L850's in 15. The audit's share held in 20 runs, and `storm-outages` alone in 71 more, of which one
staged K3. The Kubernetes test passed all its 30 runs. Each other program ran only about nine times, so one that fails once in a hundred runs may have been missed.
