# Who a member is, when its flags do not say

## Problem

A member is a hash of its peer address, and 0.1 took that address and the token from the flags at every start. etcd reads those flags once. So
settings that work there kept members apart here: [H127](bugs/h127-a-restart-without-the-initial-flags.md) and
[H128](bugs/h128-a-new-member-has-no-token.md). Nothing was timed, and only the options in bold were built.

## Options for the address

| | |
|---|---|
| Give each URL one spelling when it is parsed | Changes the identity of a member that 0.1 recorded with a capital |
| Of several URLs, take the least | The same, for a wiped member. And the least may be one that no peer can reach |
| Keep all of a member's URLs in the configuration, and dial them all | What etcd does. It needs a new format, so nobody gets it before `caulk finalize` |
| **The flags give the places, and the record chooses** | The metadata, or else the handshakes, which already carry both addresses, also from 0.1. With neither, the choice is that of 0.1 |

## Options for the token

| | |
|---|---|
| Ignore it once both sides have the cluster's id | A copy of a cluster, started with a token of its own, would no longer be kept from the original |
| Admit a member that has none | Its memo is found by token and address. Under the default token, a run on a second directory would go unnoticed by the first (R6) |
| Keep it in the metadata | A new format |
| **Keep it among the hints, and tell it to a member that has none** | Only after every other check of the handshake. Flags that could found a cluster never ask |

## How a lesson takes effect

The address and the token are fixed in consensus, storage, the memo and the status. To change them in a running node would add a state to
each. The server could already start afresh, for a disk that is mounted late, and to the protocol that is a crash. So it does that, and hands
what it has learnt on in the environment. Each address is learnt once, which bounds the restarts.

At first a node only listened for lessons. Three blank members whose lists each began with a URL where nobody listened then never met. So a
node that knows only its flags also calls at its peers' other URLs.

## Finer points at release 0.2

These complete [R7](../docs/internals/protocol.md#r7-nothing-is-guessed-away).

- `caulk init` first reserves every member, which only a node that has never seen a term allows, and then founds them.
  The first by name is founded alone, so that of several runs at once only one goes on.
  A node that another cluster's member has called refuses.
- If the machine has a memo, an empty directory is of the memo's cluster. It gives that up, with the memo, only if it still has no
  log, and most of its peers call it as a member of one other cluster.
- A node answers neither `caulk init` nor `--init-if-blank` until it has listened for 3 s. Members call an absent one at least every 2 s.
