# H2561: a spell of short runs fills an ample disk

**Status: fixed.** A test of storage on five real nodes found it.

**How it showed.** A member started afresh every 2 s for a minute, and went from 45 MB to a full disk of 100 MB. Failing 3% of its syncs did the same. It then never
recovered, which is [H1161](h1161-an-old-checkpoint-keeps-a-full-disk-full.md). In the simulator, three members that restarted so often also kept the leader from trimming at all.

**Cause.** Each opening of the disk began the ageing of checkpoints afresh, and so it did the rest of the metadata's copies. No run lasted long enough for either.
And a node that never finished a recovery kept every segment from its old `synced_to` on.

**Fix.** From version 5 the metadata says what is left of each wait, and the next opening goes on from there. Once a node has had a target, its old `synced_to` keeps no segment below the
trim point, since the target's save has the bounds that those showed. The member now holds at most 39 MB in the same test, and 78 MB with the failing syncs. See [the design](../deleting-through-restarts.md).

**Cost.** The metadata has two more bytes, and about a dozen for each checkpoint that is ageing. Until `caulk finalize`, such a member still fills its disk, and frees it once it is left to run.
A member whose runs are too short to write or fetch a checkpoint frees nothing until its disk is full.

**Tests.** `trimming/h2561_deleting_goes_on_through_short_runs`, and `a_checkpoint_ages_on_from_an_earlier_run_unless_it_has_been_damaged_since`.
