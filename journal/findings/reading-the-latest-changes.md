# What a fresh reader found in the latest changes

Someone who had written none of it read the product code that changed after 85ed70e: recycled segments, versions, slow
leaders, loading in place, abandoned calls, and the gaps and naps. They looked for a lost write, a wrong answer, a false
report of loss, a wait without end, and a panic. They found two loops that never end, and no danger to data.

| Fault | Why it had been missed | The fix | Its script |
|---|---|---|---|
| A slow leader that alone reached a majority made way, was elected again, and made way again. That stopped writes for 1.3 s in every 5 | Only the *successor* was told to stay, and here there is none. The oracle allows such pauses, since every write is answered in time | A node that made way, and is elected with no other leadership in between, stays for a minute | `away/a_slow_leader_that_nobody_can_replace_stays` |
| A node with no room for a checkpoint that it was *fetching* kept the trimmed segments that waited to be recycled, up to 157 MB, for ever | They were given up only when the node failed to *write* a checkpoint of its own | They are given up in both cases | `faults/a_fetched_checkpoint_gets_the_space_of_the_files_that_wait` |

The stay is a minute, and not the successor's half hour, because the attempt may have failed by chance, and a starved
leader can [stop a cluster](../starved-nodes.md).

## Suspected, and not shown

- **Two files for one segment.** A recycled segment's name has a fifth part, so a file that comes back, from a backup or
  because a disk forgot its removal, no longer replaces the one that was made meanwhile. A start uses the name that sorts
  first, and ignores the other. We found no way to lose a commit by that.
- **Raising the version saves the metadata outside consensus's schedule.** The next routine save might then touch the
  resting copy within W. Losing all four copies is safe, and no release has a second version yet.

## Wrong guesses

- A cut removes recycled segments without closing them, so later entries might go to an unlinked file. But the sync just
  before it closes every file except the one at the log's end.
- An abandoned call might be refused the request with which it leaves a lock's queue. But that runs in a task of its own.
