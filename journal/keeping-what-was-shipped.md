# Keeping what was shipped

## The problem

After one ordinary fault the backup service destroyed its own copy ([W2480](bugs/w2480-a-new-folder-overwrites-shipped-changes.md),
[W2481](bugs/w2481-a-cut-file-overwrites-its-shipped-copy.md)), and restores exited with 0 without writes that had been saved
([W2482](bugs/w2482-a-restore-prefers-an-abandoned-restore.md), [W2485](bugs/w2485-without-changes-an-empty-successor-is-the-latest.md)).
The shipper cannot read the copy. It can only hand a file and a name to the user's command.

## The options

They were weighed by argument, and only the chosen ones were built. Nothing was measured at real sizes.

| Question | Chosen | Rejected, and why |
|---|---|---|
| Names that no other folder has | A series of numbers for each start of a follower | An id for each folder is copied with the folder, as when a machine is replaced from an image or from the copy. A subfolder in the copy would hide the new files from 0.4, which would then silently restore less |
| A file that may have had more | Its shipped name has its length, unless the next file begins exactly where it ends | "Ship it again only if it has grown" trusts the record. That is lost by the same fault, or is as old as the image. A command that outlives its service could also put the shorter over the longer |
| What is the latest | The furthest end of any stretch of changes | The highest number depends on clocks, and is wrong when a shard returns to an earlier machine |
| Changes that no backup leads to | They wait for the next backup | Shipped at once, they make the copy refuse `latest` meanwhile |
| Knowing that the copy restores | The record has the last file that did, and each new one must lead back to it | Reading the backup and all changes since at each shipment would read 2 GB for each cluster every 5 minutes |
| Calling for a new backup | A note that names the backup which no longer counts | A flag in memory is lost at a restart, and hidden from `fleet status`. A bare note would race with the backup that answers it |
| Two clusters of one name | Refuse, and let `--serial` choose | The later one is wrong when an old site returns. The lock's is wrong when the lock is old |
| Members that may still run | Their addresses are kept and shipped with the backups | To demand the lock would bar the restore of a site that has lost it |

## What the seeded test showed

It runs the real shipper and the real choice over made-up clusters, so it waits for nothing. Its `ship` command notes any file that it replaces with other bytes.
At seed 91 a file was replaced by a shorter one. The first guess was [a byte that no checksum covered](bugs/w2494-no-checksum-covers-the-version-of-saved-changes.md), which was a bug, but not this one.
The two files differed by a page that only repeated the head, with the same times. The test's follower had written that, and the real one cannot, so the test's was corrected. It then passed 600 seeds.

Five faults were planted: numbers from 1, names without lengths, unverified backups, changes without a backup, and the highest serial without checks.
Four failed within three seeds. Unverified backups passed 20, since the names and the record kept them off any intact copy. So the test now also verifies every backup in the copy.

A wrong guess was that asking the lock's members is enough once a person has chosen a folder. With `--serial 0` and an old lock, the restored cluster went unasked.

Two more suspicions were settled by reading `lineage.rs`, and not staged. A forgotten cluster's `NAME@SERIAL` in the copy is not preferred to a new cluster of that name: the new one's folder ends
later, so the restore asks for `--serial`. And a serial that has run ahead of the clock does not send `--at` to the predecessor, since a folder begins with its first backup if that is earlier.

## What is left

- `archive.extent` is the one name that is shipped again and again. If two machines ship one cluster at once, it speaks for the last of them, and the loss of the other's newest file from the copy goes untold.
- Between a copy's very first changes and their extent, `latest` is refused. A revision or a time works.
- Without a lock, a restore that was given up cannot be told from one that stands, unless the earlier cluster has been saved since.
