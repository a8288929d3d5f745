# H107: a full disk does not open again if a repair is interrupted just before its split

**Status: fixed.** This is what was left of [H99](h99-a-full-disk-cannot-mend-a-short-segment.md). Found by a test of that fix.

**How it shows.** A full disk has a segment that was cut short. Its node is killed, or a rename fails, in the moment between journalling its first repair and splitting that segment.
It then cannot use its disk until a person makes room. If three are like that, no write is taken. Nothing is lost.

**Cause.** The journal has a block beyond the file's end. Each opening replays it, finds no room, and may not split before it knows where the log ends.

**Fix.** On a disk that is short of room, a shared block beyond a file's end is first written by itself, so that any split comes before the journal. The replay could have passed
over that block instead. But if the file was cut after the crash, the journal may have the last copy of an entry, and the next repair would overwrite it.

**Cost.** One more write of a block, on such a disk.

**Test.** `regressions/h107_a_repair_is_cut_short_before_its_split`.
