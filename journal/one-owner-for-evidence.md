# One owner for recovery's evidence

**The problem.** [Five silent losses](what-a-refusal-keeps.md) lay in what a node tells a survey and saves for it. That was nine fields of the context, two of
`Consensus` and two variants of `Health`. A node's bounds were handed through every step that might save, and the table's verdict was amended three times before use.

| Option | Verdict |
|---|---|
| Keep the bounds in `Health`, and gather only the rest | The type then proves that an unproven node has bounds. But repair and retention must still pass them along, and five callers passed `None` on their own authority |
| **One `Evidence` in the context, with the bounds** | Chosen. An assertion ties it to `Health`, which alone sets the bounds. Its methods return whether a save is due |
| Move in the node's `Remembered` too | It must outlive `Consensus`, which is built anew whenever the disk is opened |
| Flatten `Answer` at version 4 | Not done. Version 3 must still be spoken, so it would add a fourth reply and delete none of the three |

The amendments are now rows: what is owed is part of row 2, the news of a move is row 6, and the learners are row 7. Only their clocks are left in `Recovery`.

**That nothing changed** was shown by the simulator's reports, which are the same before and after for 200 `ragged` seeds, 60 `harsh`, and 40 each of `rack`, `usual` and
`blackout`, from 7,300,000. The change adds about 130 lines, mostly the new type's methods and their comments.

**The last verdict is kept.** A survey that waits gets the same answers at every retry. Weighing them once took 60 `ragged` seeds from 36 to 26 CPU seconds on a busy machine, with
the same report. A round's first answers do not displace the whole set, or each new round would weigh it again.
