# A backstop is proof only if it is whole

**The problem.** A blackout goes on without a person only with proof that no write is missing, and [a backstop](backstops.md) is one such proof. But a survey believed any directory that answered at the keeper's address.
Stale files under a late mount lost 80 to 141 writes in silence ([L2445](bugs/l2445-stale-files-passed-for-a-backstops-disk.md)), and so did zeroed blocks at the end of the real disk ([L2446](bugs/l2446-a-backstop-with-a-damaged-end-denied-writes.md)).

## Which directory

| Option | Outcome |
|---|---|
| Do not hear a directory that is behind what the voters know | It cures the case that was found, and is the rule at version 4. It is no proof: the keeper can change directories within the window that the voters drop. The model loses a write that way |
| Name the keeper's life in the configuration | Sound, but every restart would then pause writes for W, also when a rack returns with the keeper in it |
| Name the directory, and change that name in one step | The voters drop the step, and believe the old directory. The model loses a write |
| **Name the directory, and let another begin as a new backstop would** | Chosen. A restart on the same directory costs nothing |

The id is random, and is not tied to the files' inodes as a voter's is. A keeper that is moved by copying its directory would otherwise stop the cluster after a blackout. So an image keeps the id.

## Where its entries ended

| Option | Syncs before a reply | Outcome |
|---|---|---|
| Move the gate with each batch | 3 | Needs no new format. [Telling](backstops.md#told-or-fed) was rejected for less than this |
| Save one copy of the state with each batch | 2 | A torn save cannot be told from damage to that copy and the last entry, so honest blackouts would need a person |
| End each write with a marker | 1 | Every torn write would look like damage, and a busy backstop is nearly always writing |
| Save the end just after the reply | 1 | The last write is unprotected, and that is the one that matters |
| **A head in the first block of the shelf** | 1 | Chosen. It says what the end was, so a torn entry that the voters have costs nothing |

Only the chosen one was built. The first sketch wrote two heads in turn. One that is unreadable may then be torn, or be the newer and damaged, and nothing tells which. Two copies in one write have no such doubt.
A head cannot tell of its own file's loss, so the state names the newest shelf, and that shelf is neither filled again nor removed until the state names another.

A disk that has lost its end must stay in doubt across restarts, until it is a backstop afresh. That is just what holds for another directory, so it takes a new id, and no further state is needed.

## Two backstops

A commit may rest on either while the other is late. So the model finds a loss if one alone is taken for proof, and both must be whole. To wait for both without limit would make each enough by itself, but a failure of
either would then pause writes for 2.5 s, and sparing that pause is what the second is for.

## One state

The leader's knowledge of a backstop was spread over two sets, a table of lapses and a timer in the feed. It is now one `Standing` for each keeper: level, behind, failed or passed. The 10 ms for the second backstop
and the test for [a slow one](bugs/h2444-a-slow-backstop-held-the-cluster-up.md) both read how long it has been behind the voters. The leader asserts the promise at each commit, and the oracle looks for the entry on the keeper's disk.
