# K1900: a keeper breaks its declaration

**Status: open.** It is a limit of the design, and needs `--power-safe-disk`.

**How it shows.** A bare majority commits a write with power-safe keepers. All those machines lose power. The voters' disks drop the write, and each keeper's disk
drops it too, or is put back to an image. The cluster goes on without the write and reports nothing. The revisions leave a gap.

**For an operator.** Writes can vanish unreported if a majority drops them in a power cut, together with keepers that are falsely declared power-safe. An image of such a keeper does the same, if no voter knows that it is old.
What helps: [Test the disks](../../docs/operating/keepers.md#testing-a-disk). Never put back an image.

**Why it stays.** The disks are then those of an honest power cut a moment earlier, which [the moving gate](../the-moving-gate.md) exists to survive. They differ only if a voter's disk
remembers that a gate had moved further, and then the loss is reported.

**Why any fix costs more.** The only cure is to disbelieve the declaration, and that is the default: without the flag, this blackout is reported. With it, an honest blackout of a majority and its keepers would then need a person too.
That breaks promise 5 in every such blackout, to guard against a disk that its operator has vouched for.

**The same with damage.** If the declaration is true, the voters drop the write, and both keepers' copies are ruined, all five copies are gone, and the loss is reported as promise 2 demands. No write survives the loss of
every copy. To have more, the first writes of a failover would have to age, which is again what happens without the flag. The script is `power_safe/a_commit_that_all_five_of_its_disks_lose_is_reported`.

**Test,** expected to fail: `open-bugs/k1900_a_false_declaration_loses_a_write`. `scripts/power_safe` has the images that are recognised.
