# L53: a disk that had lost its latest metadata denied a misplaced write

**Status: fixed.** Found by a test of the fix of [L51](l51-two-misplaced-writes.md).

**How it showed.** As L51, but on one of the two disks a bit was flipped in the copy of the metadata that takes the lazy saves. The four went on without the acknowledged write, and nothing was reported.

**Cause.** Only that copy named the write. The start went by an older one, and so the node seemed never to have written it.

**Fix.** Such a node's log does not count as the one that denies plainly. It saves that doubt until it has a target, since its first start mends the copy.

**Cost.** A byte in the metadata and in answers to surveys. If that copy is torn on both disks, or on one while the other shows a dropped write, the four wait for the third ([K2](k02-the-absent-node-may-have-the-only-copy.md)).

**Test.** Script `recovery/row2a_not_by_metadata_that_may_be_old`, and planted bug `old-metadata-denies`.
