# The log is the same bytes on every node

## Problem

When every node is damaged somewhere, recovery must find the highest entry whose whole history can be assembled from
anyone's intact copies, including copies that lie past a gap. So nodes must tell each other which entries they hold. And
a repaired entry must have a place to go, in a file whose damaged part no longer says what was in it.

## How we knew

By arithmetic. [The model of the protocol](../crates/model/README.md) sends the id of every entry. A log of 2 GB has
four million: at 32 bytes each that is 128 MB, in memory and in every answer. An idle node may use 20 MB.

## Options

These were weighed on paper, and only the last was built.

| To name what a node holds | Cost |
|---|---|
| A table of entry ids beside each segment | 32 more bytes for each entry on disk, a second file region to keep consistent, and answers still need a summary |
| Ranges named by term and index | Unsafe. When every disk forgets a term, it is used again (the model's `ObeyStale`) |
| Ranges named by the hashes of their ends | Two ranges that overlap cannot be joined without asking for a hash in the middle |
| **Ranges named by a *leader id*: the term, and a random nonce** | 8 bytes for each entry |

A leader never rewrites its own log, so a leader id and an index name one entry for ever. A whole log is then a handful
of ranges. They fit in the metadata, which so becomes the second copy of every entry's id, and assembling a history is
one pass over a sorted list. Each entry's hash still covers its predecessor's. That is checked whenever an entry is
received or read, and it is the receipt that a client gets.

| To place a repaired entry | Cost |
|---|---|
| Each node lays out its own log | A hole has no known size, and an index is needed to find anything |
| **The leader lays out each batch, padding included** | Followers store the leader's padding even when they could have merged batches, and it crosses the network. A cut or a repair can end inside a block, which needs a repair journal: two more syncs, on a rare path |

## What failed

Our first design had the table of ids. It was dropped before it was built.

## Decision

Ranges named by leader id, and one layout for all. Three things follow.

- A hole is a range of bytes, a fetch is a copy, and a missing segment needs no list of what was in it.
- Segments need no header, closing record or index. An index or a revision is found by binary search, since an entry's
  header can be recognised from any offset.
- A node can bound what it may have acknowledged by a byte offset, even when the entries' headers are gone.

## Finer points at release 0.2

These complete [the format](../docs/internals/format.md#repairing-the-log-in-place).

XXH3 can be run backwards, and the cluster's id must stay secret. So a receipt has only the SHA-256 of an entry's hash, and the ids of leases are seeded with the SHA-256 of the nonce.

Up to 32 repairs that arrive together go through the repair journal together. On a full disk they go one by one: the contents are written
to `repair-reserve`, which has the journal's name until the log is synced, if need be by the next start.

A start that finds the journal full writes those blocks again, but keeps any entry that is intact in them by then.

Two files can cover one segment, if a file that was missing is put back beside its replacement. The name that sorts first is used. A start
copies into it, from the other, any entry that it lacks of the chain in the metadata or the memo.

Padding that is not zeros is rewritten without a peer, with one exception. If another entry's header lies in it, either
entry could be the newer. Both are offered to peers until the cluster's history shows which.

`segment-reserve` replaces a missing segment on a full disk. A file that was cut short is then renamed to the length that it has, and the rest counts as missing. The reserve also shrinks if the file system needs room to overwrite a block. It never takes new writes.
