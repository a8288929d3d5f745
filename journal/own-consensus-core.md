# Our own consensus core

**The problem.** caulk must let a node's log go backwards, have holes, and be disbelieved, and must count four nodes or a
permitted three. Raft libraries assume that storage never forgets.

**Options.** The survey of raft-rs and openraft made before any code was written found that neither can hold holes, match by
hash or retract a counted vote without a fork, and that a wrapper would be a second consensus protocol which the library's
tests do not cover. Neither was built on. That is a decision from reading, not from measurement.

**Chosen.** A state machine with no I/O, of about 4,000 lines when it first ran, and 6,400 with all that followed. Three things keep it small.

- *Everything that is missing is a hole.* A node has a chain (what it answers for) and holdings (what it has). Damage shrinks
  the holdings. A recovery target, a memo and a jump over trimmed log replace the chain. One function, `adopt`, is the only way
  that a log is ever cut, and one fetcher fills the difference. The first sketch had snapshot transfer and recovery as separate
  mechanisms beside repair; they turned out to be the same thing.
- *A proven node has no mark of its own.* Metadata is written only after the entries before it are synced, so its mark is
  simply its chain's end. "Lower the mark before a cut" is then only the order of two writes.
- *Messages are held, not ordered by care.* Nothing leaves while a write is unsynced, so no path can promise early.

**One departure from the model, checked.** The model cuts last (R5, step 4) and overwrites stray entries one by one. We cut as
soon as there is a target, so that a recovering node's holdings are always part of its chain. With that one change the model
ran 2,500,000 schedules (45.9 million power losses, 12.1 million recoveries) with no violation.

**What cutting early costs.** It would erase the evidence that raises a node's head, so the head is saved in the metadata from
the moment a node is unproven. The design's "open-ended" flag is the infinite case of that.

**Wrong guesses.**
- A node reserved by `caulk init` was going to found itself on hearing from a founded peer. But a second `init` can reserve a
  wiped member of a running cluster, which would then be proven without recovering. Found on paper; it now only waits.
- Learning a commit looked harmless from any source. It is not: a node that knows of a commit from a later term than its own can
  be sent a conflicting entry by a stale leader, and would halt the cluster under R7. It now takes the term with the commit.
- `lost` was reported as soon as two rounds agreed. The first chaos runs showed all five reporting it for 100 ms, while one
  proven node fetched a checkpoint chunk, after which R5's second row applied. `DATA_LOSS` ends an etcd watch for good, so an
  answer now says whether the node is still mending, and the verdict waits.
- The memo was believed whenever its run id matched the disk's. The simulator moved a disk to a second machine, let it promise there,
  and then put a *copy* from the first run back on the first machine, whose memo still matched. The node voted with old permits, and the
  cluster halted over two histories (1 seed in 182,000). A copy is now never the disk that a memo speaks of.
