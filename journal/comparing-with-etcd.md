# A real etcd as the judge of compatibility

## Problem

Clients depend on what etcd does, not on what it documents.

## How we knew

Our store has a test against a simple model. That cannot find a misreading of etcd, because the same reading wrote both.
The first row below is such a case.

## Options

The model alone, or also **the same random requests to five caulk nodes and to etcd 3.5.1**. The second found these:

| Difference | In | Outcome |
|---|---|---|
| etcd's duplicate-key check misses a deletion "to the end", so one transaction can put and then delete a key. etcd's delete event then shows what was there before the *revision*; ours showed the put | caulk, and its model | Fixed in both |
| Through the same hole, deleting and then putting with `ignore_value` or `ignore_lease` panics etcd ("unexpected error during txn"): 5 of the first 13 seeds | etcd | No longer generated |
| A watch that ends for a compaction keeps its id in etcd, and not here | | Listed as a difference |
| Our gateway takes base64 without padding; 3.5.1's does not | | Left |

After those, 18 seeds (90,000 requests) showed no difference.

## What failed

A watch from revision 1 got no events. The test with etcdctl showed that at once, and the random one got as far as its
fourth round without noticing. Only the first rounds can start a watch so early.

## Decision

Compare with a real etcd, in everything but ids, terms, clocks and batching. 3.5.1 is what a package registry gives us
as a program, so the few things that 3.6 changed cannot be compared. There are only six keys, so that requests collide,
and so that etcd's unstable sort leaves ties in order. Before it was pointed at caulk, the test ran etcd against etcd,
to show that it is deterministic.
