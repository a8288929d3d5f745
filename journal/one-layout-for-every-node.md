# One layout for every node, and naming entries across a gap

**The problem.** R5 needs "the highest entry whose chain can be pieced together from any nodes, copies past a gap included". The
model sends every slot. A 2 GB log has four million: at 32 bytes each, 128 MB in memory and in every answer, against a budget of
20 MB for an idle node.

**Options**, weighed on paper; only the last was built.

| | Cost |
|---|---|
| A table of identities beside each segment, as the design has it | 32 more bytes an entry on disk, a second file region to keep consistent, and answers still need a summary |
| Runs named by (term, index) | Unsafe: when every disk forgets a term it is used again (the model's `ObeyStale`) |
| Runs named by their end hashes | Two runs that overlap cannot be joined without asking for a hash in the middle |
| Runs named by a *reign*: term plus a random nonce | 8 bytes an entry |

A leader never rewrites its own log, so a reign and an index name one entry for ever. A whole log is a handful of runs, the
metadata's chain is the second copy of every identity, and piecing together is one pass over a sorted list. The hash chain stays:
it is checked on every receipt and every read, and it is the client's receipt.

**Then: where does a repaired entry go?** If each node lays out its own log, a hole has no known size, and an index is needed to
find anything. So the leader lays out each batch, padding included, and the log is the same bytes everywhere. What followed:

- A hole is a byte range, a fetch is a copy, and a missing segment needs no list of what was in it.
- Segments need no header, seal record or index. An index or a revision is found by binary search, since an entry's header can be
  recognised from any offset.
- A node's head can be a byte offset, which can still be told when the entries' headers are gone.

**What it costs.** Followers store the leader's padding even when they could have merged batches, and the padding crosses the
network. A cut or a repair can end inside a block, which needs the mend journal: two more syncs, on a rare path.
