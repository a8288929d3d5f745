# A quota that counts memory, and lifts itself

## Problem

The whole state is in memory on every member. Plain puts could fill it, so that every node was killed at about the same time,
and again at each start. Nothing could then delete the keys.

## How we knew

It was reproduced with an ordinary client at 0785927. The only limit was 512 MB on the names of keys, so that one entry
could delete them all.

## Options

**What to count.** etcd counts its database file. Our nearest thing is the checkpoint, but a key of 12 bytes with no value
has 60 bytes of record, and takes about 180 of memory. So the quota counts the allocator's blocks and each key's share of the
trees. We filled a quota of 134 MB both ways:

| Filled with | The node that grew most, at its peak |
|---|---|
| Keys with empty values | 146 to 149 MB |
| Values of 1 MB, 32 at a time | 228 to 245 MB, with the requests and log entries that were under way |

Asking the allocator or the kernel would count more, but the answer would differ between members and between runs, and would
not fall when keys are deleted.

**Which writes to refuse.** etcd refuses every put, by the kind of request. We refuse by the result: a command is
[undone](metering-requests.md) if the state was at its quota and has grown. So a client that only updates its own keys, such
as a leader that renews its claim, goes on working when somebody else has filled the store.

**When to refuse.** If a write were refused because it *would* pass the quota, the state would stop just short of it, and
an alarm would need memory of its own. We let the last write pass it. "Full" is then a fact about the state, which every
member can report with no entry in the log, and which ends with the next deletion. The price is one request of overshoot.

## What failed

Nothing that we built. But dropping the limit on names would have let one lease gather more keys than an entry can delete, and the end of a lease cannot
be refused. So that limit became one on each lease.

## Decision

`--quota-backend-bytes`, 4 GiB by default, limits the estimated memory of keys and leases. There is no alarm to disarm.
[Sizing](../docs/operating/request-limits.md#the-quota) is the operator's: the quota leaves out buffers, and the old versions
that snapshots keep alive.
