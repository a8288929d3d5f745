# H445: a Proclaim that named no lease made a dead candidate lead for ever

**Status: fixed.** A test of requests with missing fields found it.

**How it showed.** A leader proclaims, leaves `lease` out of `leader`, and dies. Nobody was ever elected again. With `rev` left out too, Proclaim
could create a key with no lease.

**Cause.** A missing lease was written as no lease, and a missing revision is that of a key that does not exist.

**Fix.** The key keeps its lease, and a Proclaim with no revision is told `election: not leader`. etcd moves the key to a new lease of 60 s, which its holder does not know.

**Cost.** None.

**Tests.** `a_proclaim_that_names_no_lease_leaves_no_key_without_one`.
