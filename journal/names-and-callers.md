# Finding peers while DNS is down or behind

## Problem

Both examples of a deployment name members in DNS, and every drill used IP addresses. A rack takes its name server down with it
([H125](bugs/h125-the-first-name-server-is-down.md)), and pods return at addresses that DNS has yet to learn
([H126](bugs/h126-members-return-before-dns-knows.md)). A review showed both on real processes, with mock name servers. Neither cluster returned.

## Options for a dead name server

Only the last was built. The times of the others follow from the resolver's defaults.

| | |
|---|---|
| A longer deadline | 5 s for each dead server and each search domain, at every dial. Never, if all are down |
| Remember addresses in memory | The survivors find the rack, but the rack's new processes know nothing |
| Remember them in `--run-dir` | A power loss empties that |
| A resolver of our own that asks all servers at once (hickory) | Would also spare commands their 5 s. But it ignores `nsswitch.conf`, so some names would stop working, and it does not help when all servers are down, as when they depend on this cluster |
| **The system's resolver on a thread, and a file of hints in the data directory** | First write 0.1 s after the restart, in one run on loopback |

The file is no part of the metadata, so it needs no new version, and 0.1 ignores it. A fresh answer gets 30 ms before memory is used, so that
a healthy DNS decides. A link that was made from memory is closed if the answer, when it comes, lacks that address. A healthy link looks nothing up.

## Options for a member that has moved

| | |
|---|---|
| Dial the caller's source address | Needs no change to the handshake. But it fails behind NAT, and wherever a node calls from another address than it listens at |
| One connection for each pair, always | Needs a rule for who calls, and 0.1 would need the old way beside it |
| **Answer on the caller's connections, while its address is vacant** | One byte after the greeting, which 0.1 ignores. First write in under 0.1 s where the old address refuses, in one run. A silent one adds 100 ms |

## Wrong guesses

- **That the newest caller should always win.** An old machine that comes out of a partition is new to a node that has restarted meanwhile. Nodes
  would disagree for good. What answers at the address is the one thing that all of them can see, so that wins.
- **That it should win always.** An old machine that came out of a partition before DNS had caught up then took its place back, and knew nothing
  of what its successor had promised. A node that has seen the one replace the other now keeps to that.
- **That a node which is answered on its own call needs no more.** The bulk lane is dialled only by a node that has something to send, and a node
  that needs repair has nothing. It now dials that lane as soon as it is answered on the other.
- **That any address deserves this.** An IP address on record cannot be out of date. To answer a caller from elsewhere would let a copied unit
  file take a member's place, and cure nothing.
- **That a successor which falls silent must be waited for.** A machine that has died never closes anything, so the wait had no end
  ([H131](bugs/h131-a-dead-successor-keeps-a-member-out.md)).

## Options for a successor that has fallen silent

| | |
|---|---|
| Wait for a person | Breaks the promise of service within 30 s. And the cure, a restart of either node, checks nothing |
| Take the process at the name at once, as 0.1 does | A node that comes out of a partition would take whichever of the two it reached first |
| Count from the successor's last call | The same, after a long partition |
| Only if the name was seen to lead to the successor | A node may have known the successor by its calls alone |
| **Count 8 s in which the earlier process keeps answering at a confirmed address** | A successor that runs dials at least every 3 s. With up to 9 s to notice the silence, that leaves over 10 s of the 30 |

Only the last was built. On five real processes under load, one run each, the first machine had recovered 11 s after the partition healed. Without the
fix it was still out after a minute.

## Finer points at release 0.2

These complete [the rule for incumbents](../docs/internals/protocol-members.md#a-member-that-cannot-be-dialled).

`crates/server/src/peer/incumbent.rs` has its four steps. Nobody counts as answering at an address once a dial has failed, or has found nobody for 100 ms.

A caller is not answered on its own connections if the member's address is an IP address and the call comes from another, or if `--peer-route` names the
member. Nor is release 0.1, which does not offer it in its handshake.

Two nodes on either side of a partition can still have different incumbents. R12 then keeps the two from both counting, unless one runs on an
image of the other's disk.
