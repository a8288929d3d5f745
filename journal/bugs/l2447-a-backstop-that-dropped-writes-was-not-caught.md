# L2447: a backstop that dropped acknowledged writes was not caught

**Status: fixed.** A record of clients under faults found it, at 5d6fa5e9.

**How it showed.** A falsely declared keeper lost power alone, and returned without 20 writes that had been committed on its word. It stayed the backstop, and no alert fired.

**Cause.** The leader reminded its next life only of its gate, which moves every 2 s unless the keeper stands in.

**Fix.** From version 5 the leader also counts the entries that the last life had acknowledged before they were committed. A new life moves the last one's gate to the end that its disk shows. Damage cannot pass for a drop, since the head still shows that end, or else the directory has a new id.

**Cost.** None.

**What is left.** If the leader changes meanwhile, its successor knows only the gate.

**Test.** The script `l2447_one_that_drops_what_it_acknowledged_is_caught`, and the planted bug `dropped-entries-blame-no-keeper`.
