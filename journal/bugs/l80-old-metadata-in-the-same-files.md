# L80: old metadata in the same files was believed

**Status: fixed.** The fix works in either version. A second reader of the simulator's changes found it. It was part of [K5](k05-an-image-looks-like-a-power-loss.md).

**How it showed.** Three acknowledged a write alone, and lost power. The metadata of one was put back in place, to before they ran alone. It cut the write, which it held intact, and went on with the other two.

**Cause.** Nothing outside those four files said how new they must be. Peers could not know either, since nothing had been written between the copy and their leaving.

**Options.**

| | |
|---|---|
| Keep every intact entry beyond the witnesses' logs | The returning node would have the highest log in most rack outages, and must then lead. And it saves only what that node still holds |
| Compare the dates of entries with the metadata | The one write that three commit may be dated before they were cut off |
| An entry in the log that names the trio | Exact, but a new kind of entry, and a wait for it |
| The sequence number in a file's name, at every refresh | It also exposes a lone voter's files. But a rename every three seconds races with every listing and copy of a running node |
| **The same, only after a save for which no older copy may stand** | One rename and one sync, a few seconds after a permit, a member's return or a clean restart |

**Fix.** The last. The name changes only once the save has aged, so no power loss can leave it ahead of the metadata. Only if all readable copies are older do they count as put back: one old copy is a misplaced write, and would have cost the directory its id.

**Test.** Script `recovery/old_metadata_in_the_same_files_denies_nothing`. Planted bug `old-metadata-is-believed`.
