# A request is checked against the state that it runs on

## Problem

Permissions change while requests are under way, and members hear of it at different times. No write may slip in behind
the revocation that forbids it, and no reader may see what was written after one. There are many ways in: gRPC, JSON, nested
transactions, leases, locks, watches, the log service and snapshots.

## How we knew

etcd checks in several places: in its handlers, when applying, and when a watch is created. Each that was forgotten became a
hole. Running 6,000 random requests beside etcd 3.5.1 showed one that we had not known of: it checks only the first key of a
watch that runs to the end of the keys. [The others](../docs/operating/users.md#where-etcd-351-allows-more) we knew from its later source.

## Options

Only the last was built.

| | |
|---|---|
| In the port, against a copy of the permissions | The copy lags. It cannot know which keys a lease will have when the write runs, and each new handler must remember to check |
| In the port, and again when applying if the permissions have changed since, as etcd does | Two checks, and an error ("revision of auth store is old") that every client must retry |
| **The request carries the caller's credential, and is checked where it runs** | One check: on the leader's speculative store for a write, and on the state that answers it for a read. Followers apply effects and check nothing. A refused write travels to the leader first |

## What failed

- **"An old state may refuse, since it may also answer."** A client that has just been given its token would then be refused
  by a follower that is a millisecond behind. So a serializable read that is denied is tried again as a linearizable one, and
  a watch is preceded by such a read. The price is that a member with no leader answers "no leader" where it would have said
  "permission denied".
- **Expecting the same verdict as etcd on a range that ends before it begins.** etcd's depends on the shape of its interval
  tree. Such a range holds no key; caulk asks for its first, and the comparison leaves them out.

## Decision

Check where the request runs. All the rules are in `crates/kv/src/auth/grants.rs`, with no wildcard in any `match`, so a new
command does not compile without one. Locks, elections and the gateway make ordinary requests, and need no rules of their own.
Watchers are checked again whenever users or roles have changed, before they are shown anything of the new state.

Each role keeps its permissions merged and sorted, so a check is a binary search in each of the user's roles, and there is
no cache to go stale.

The cost, at 8,000 writes a second as a user with one permission, on a machine that was busy with other work: two clusters run
side by side, one with authentication and one without, took 254 and 246, 268 and 264, 279 and 276, and 297 and 296 µs of CPU
for a write. That is 0.3% to 3.3% more. Runs made in turn showed nothing, since they varied from 170 to 300 µs with the
machine's load. It has yet to be [measured](findings/results-of-0-1-measuring.md) on a quiet one.
