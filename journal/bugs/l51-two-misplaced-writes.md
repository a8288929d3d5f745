# L51: two disks that had misplaced a write denied that it was committed

**Status: fixed.** Found by a test of the core, on real processes. It came with the fix of [H15](h15-needless-waits-from-permits.md).

**How it showed.** Three nodes ran alone and acknowledged a write. On two of their disks it had gone astray, so that its block was still blank. All three
lost power. Those two returned, went on with the other two voters, and used its revision again. The third came back with an intact copy and set it aside. Nothing was reported.

**Cause.** Row 2a of a survey took blank space below `synced_to` for proof that the write had not aged. A misplaced write leaves the same, however old it is.

**Fix.** While the third is absent, one of the two logs must deny without that: nothing on its disk may show that it wrote more. And a node with a permit counts an
entry as aged only once metadata that names it has aged, so that a power cut cannot take that sign.

**Cost.** Under load, a write on three nodes takes up to 100 ms more, or 1 s more on a congested disk. After a pause it costs one more sync. If both disks
have dropped an entry and kept the metadata that names it, the four now wait for the third ([K2](k02-the-absent-node-may-have-the-only-copy.md)).

**What no rule can close.** Visible damage to that metadata was [L53](l53-old-metadata-denied-a-write.md). A disk that misplaces a write, and also the aged metadata that names it, is byte for byte an older image
([K5](k05-an-image-looks-like-a-power-loss.md)). And if all five answer, and the write is blank on two disks and has no intact copy on the third, it cannot be told from one that they dropped before it had aged
([K1](k01-every-disk-drops-a-write.md)).

**Tests.** Scripts `recovery/row2a_not_for_a_write_that_two_have_misplaced` and `recovery/row2a_what_is_acknowledged_is_named_for_good`. Planted bugs
`misplaced-passes-for-dropped` and `unnamed-entries-age`.
