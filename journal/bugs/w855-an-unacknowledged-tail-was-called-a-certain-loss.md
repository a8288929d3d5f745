# W855: an unacknowledged tail was called a certain loss

**Status: fixed.** Found by a check of clients' records against every promise. Release 0.2 has it.

**How it showed.** One of three voters was dead. The other two lost entries that no client had been told of, and `CaulkLoss` said that an acknowledged write was lost.

**Cause.** A loss was certain if a quorum had finished writing the entry. But a bare majority commits only what has aged.

**Fix.** That quorum must be one that commits at once. The report itself stays ([H729](h729-an-unacknowledged-tail-stops-three-voters.md)).

**Cost.** A real loss of such a commit is only called possible, if no node remembers that it was committed.

**Test.** Script `recovery/a_tail_that_had_to_age_is_no_certain_loss`.
