# An interval tree finds a key's watchers

## Problem

With 5,000 watchers whose prefixes shared over 64 bytes, events took 3.8 s in 0.3, and 0.8 ms in etcd. Ranges were filed under their prefixes,
with one look-up for each length in use. To bound those, prefixes were cut at 64 bytes, and all watchers that then shared one were compared with every put.

## Options

| Option | Why, or why not |
|---|---|
| Cut later | It only moves the cliff |
| A trie of prefixes | Ranges that are no prefixes, such as shards of one folder, still share a node |
| A crate | None was tried. Those that we know want keys that are `Copy`, or cannot remove |
| A treap | Nothing here may be random, and a client that knows the priorities can make it a list |
| **An AVL tree whose nodes know how far they reach** | Exact, in 140 lines |

## Result

At 2,000 puts a second on a busy machine, events took a median of 11.8 ms under a folder of 74 bytes, and 12.4 ms under one of 10. The puts took 11 ms of that.
In the lab's case, the long folder took 11.7 ms, against 4,496 in 0.3 and 1.7 in etcd. A test counts at most 24 nodes for a key among 5,000 ranges. `caulk-lab cliffs long-prefixes` repeats the load.
