# One bad client

    caulk-lab hostile

While each attack runs, a well-behaved client writes from another address. It must get no error, no election may take place,
no process may exit, and its longest gap in writes may be 250 ms. A node's memory may grow by 512 MB, except for a large
list. [The limits on requests](../../docs/operating/request-limits.md) say what stops each attack.

`cargo xtask dist`'s build at 92ae161, one run, with all five nodes and both clients on a virtual machine of 8 cores:

| Attack | Longest gap | Memory grew by | Attack | Longest gap | Memory grew by |
|---|---:|---:|---|---:|---:|
| nobody | 11 ms | 6 MB | costly-writes | 37 ms | 4 MB |
| endless-bodies | 60 ms | 243 MB | large-answers | 18 ms | 33 MB |
| unread-answers | 41 ms | 264 MB | sorted-reads | 24 ms | 13 MB |
| unread-answers-of-many | 131 ms | 445 MB | old-revisions | 120 ms | 7 MB |
| full-windows | 62 ms | 191 MB | large-puts | 213 ms | 243 MB |
| write-flood | 83 ms | 304 MB | tiny-puts | 21 ms | 147 MB |
| idle-on-metrics-port | 78 ms | 11 MB | large-watches | 36 ms | 203 MB |
| strangers-on-peer-port | 51 ms | 7 MB | many-watches | 60 ms | 219 MB |
| more-connections-than-files | 53 ms | 20 MB | watches-of-everything | 111 ms | 114 MB |
| web-page | 11 ms | 2 MB | many-leases | 34 ms | 220 MB |
| ranges-and-a-put | 16 ms | 4 MB | lock-waiters | 40 ms | 54 MB |
| repeated-reads | 28 ms | 46 MB | log-reads | 27 ms | 78 MB |
| nested-ranges | 18 ms | 75 MB | large-list | 83 ms | 532 MB |
| nested-compares | 38 ms | 43 MB | many-lists | 60 ms | 422 MB |
| ignore-value | 72 ms | 22 MB | large-deletion | **324 ms** | 224 MB |
| empty-operations | 21 ms | 24 MB | watched-deletion | 62 ms | 152 MB |
| delete-with-prev-kv | 27 ms | 12 MB | large-lease | 175 ms | 85 MB |

No call failed, and there was no election. **One row misses the 250 ms.** It deletes a million keys in one request. That is one
entry, which every node must apply whole. In earlier runs `large-lease` (at 643cc39) and `large-puts` (at 07efc19) each had a
gap of 281 ms too. `ignore-value` uses 228 MB of values, and not the 1.1 GB that once aborted a leader.

## What users and roles cost

    caulk-lab compare --scenarios steady --with-user --baseline PROGRAM --runs 5

At 643cc39, on the same kind of machine, a write took 349 µs of CPU over five nodes with authentication on (343 to 365), and
352 µs with it off (342 to 360). The limit was 5% more.

