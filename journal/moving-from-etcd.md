# Moving from an etcd that is in use

## Problem

A site can move only if its writers stop for seconds. Every key must keep its revisions, since clients hold them in guards and
watches, so the copy cannot go through caulk's own Put. The target: with 500,000 keys, 20,000 leases and 2,000 writes a second, the
writers stop for at most 5 s.

## How we knew

The first import read etcd at one revision, with the writers stopped. At that size it stopped them for 44 s, and the time grew with the
square of the keys. etcd answers a limited Range with the count of the whole range, so each page walked its index from there to the end.

`caulk-lab move-from-etcd` now times the move from three members of etcd 3.5.1 to five of caulk, all on one machine, with values of 400
bytes. The clock runs from the order to stop the writers until caulk acknowledges a write. etcd is compacted every 5 s. Afterwards the
lab compares every key and lease, with none of the import's code.

## Options

| Seconds for which the writers stop | End of the import | Restore | Start | All | The machine's load, on 32 cores |
|---|---|---|---|---|---|
| Stop the writers first, with better paging | 8.3 | 0.9 | 1.1 | 10.2 | 7 |
| Follow with a watch, as first built (b752e28), two runs | 1.4, 1.9 | 2.2, 2.4 | 1.4, 1.9 | 4.9, 6.1 | 42, 67 |
| And pipeline the file, and ask about fewer leases (d11dd3e) | 0.4 | 1.2 | 1.9 | 3.5 | 70 |
| The same at f03a540, five runs | 0.3 to 0.4 | 0.8 | 1.0 to 1.1 | 2.1 to 2.3 | 8 to 13 |
| The same with 250,000 keys | 0.2 | 0.5 | 0.8 | 1.5 | 8 |
| The same with 1,000,000 keys | 1.0 | 2.1 | 2.4 | 5.4 | 9 |
| 500,000 keys at bbff0a6, one run | 0.7 | 1.3 | 1.5 | 3.5 | 65 |
| **Now that the members [listen and agree](bugs/w02-restore-forgets-its-members.md) at their first start, one run** | 0.9 | 2.4 | 6.0 | **9.2** | 84 |
| And the first write waits for [a new epoch](bugs/l07-forgotten-terms-are-used-again.md) to age, one run | 0.9 | 2.8 | 7.0 | **10.7** | 46 to 66 |
| The same with 3,400 keys, by the runbook's commands, one run | 0.1 | | 5.4 | | 46 |

Everything was equal after each. The copy before the stop took 9 to 10 s in the five runs, half of it to verify.

**The target is missed, at any size.** Two waits of the start add up to 5 s, and neither is needless. The members listen for 3 s, so that no cluster
[begins beside one that runs](bugs/w32-a-restore-beside-a-running-cluster.md). Their first write then waits W for its epoch. Founders are spared that, but a
restored directory may be [an image that is unpacked a second time](bugs/w07-a-member-restored-again.md), so it starts as after a power loss. The two cannot overlap, since the
cluster has no id, and so no terms, until the listening has ended.

**Streaming into a running caulk** would make the stop independent of the size. We did not build it. It needs entries that set
revisions, and a state in which a cluster takes those and refuses clients: a new way to write history, for something done once.

**Paging.** Larger pages only divide the square. Asking for all the keys' names first makes etcd load every value at once. So a large
range is cut along the prefixes of the last key that was read. In a model with the lab's keys, etcd then counts each key 7 times at
250,000 keys, 11 times at a million, and 12 times at four million. An idle etcd gave 250,000 keys in 2.2 s, and a million in 10.4 s.
Under the writes and compactions a million took 16.7 s.

## What failed

- **Reading all pages at the first revision.** Kubernetes compacts every five minutes, and a long copy would fail for good. Each page
  is now read at the revision that the watch has reached, which also means that no page can overwrite a newer event.
- **Asking etcd about all 20,000 leases at the end.** Leases have no watch, and a client may revoke one and grant its id again, for
  another time. But such a lease is either empty or named by a later put, so only those are asked about.
- **The first figure, 4.9 s, met the target by luck.** The next run took 6.1 s. A restore read the whole file into memory, hashed it, and only
  then began to load it.
- **Looking a lease up again rebuilt it around its old keys.** When leases gained a count of their keys' bytes, that count began again at
  zero, and the import stopped with an overflow in six of seven large runs. The small test had passed.

## Decision

`caulk import --follow` keeps a verified copy in memory, and writes a backup when the operator says that the writers have stopped. It
does not infer that from silence. The stop grows with the size of the state, by about 5 s for a million such keys.

The way back cannot keep revisions, because etcd's API cannot set them. `caulk export` puts keys 128 to a transaction, with one exception. In
etcd's recipe for locks the key that was created first wins, and two keys of one transaction would both win. So keys that are named after their
lease are written one by one, in their old order. 520,000 keys, 20,000 of them locks, took 25 s.
