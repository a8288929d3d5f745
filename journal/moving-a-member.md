# Moving a member, and who may connect

## Problem

A member used to be a name. Whoever answered for that name was let in, at any address, once the old machine had been silent for a
while. That made moving easy, and made it just as easy for a stranger.

## How we knew

A stock caulk with another machine's certificate, from the same authority, waited for a member's restart of 4 s. It was admitted in
that member's place, read every secret, and locked the real one out.

## Options

A member is now its peer address, and the handshake admits only an address on record, with a certificate that is valid for it. So a
move must be an administrator's act. None of these was measured; they differ in what can go wrong.

| | |
|---|---|
| etcd's MemberUpdate: change the address in one entry | The old machine and the new could each be counted, by nodes on either side of an entry that disks may forget |
| Remove the old member, and then add the new | Four voters for as long as the new one takes to copy the log. Four commit on three, which is weaker than five with one away |
| Add a sixth voter, and then remove the old | The rules for permits are made, and checked, for five |
| **Add a learner; when it has caught up, remove the old and promote it** | Four voters for one promotion, a little over `--fsync-window`. With fewer than five, promote first |
| Replace the directory that a voter's place names, keeping five voters throughout | Better still, but the model has not checked it across addresses |

For `caulk replace` itself, the choice was between a plan that the leader keeps in the log, and a command that keeps nothing. The first
finishes by itself, but is one more state that must survive a forced recovery. The second looks at the members, takes the step that is
missing, and looks again. An interruption leaves a learner, or at worst four voters, and `caulk status` shows both.

## What failed

- **Judging "caught up" in the command,** by the learner's lag in bytes. A learner is given only commits that have aged, so under load it is
  always seconds behind, and no number of bytes is right. The command now asks for the promotion, and the leader says "behind" before it says
  "too many voters".
- **Waiting for a removed node to say that it was removed.** It hears that only when its peers refuse it, a second later, and `caulk status`
  meanwhile took it for a member. Status now believes the leader's list.

## Decision

The learner, in a command without state. MemberUpdate succeeds only when it changes nothing, and otherwise names `caulk replace`. A
plain MemberAdd also adds a learner, which the leader promotes by itself. So the classic accident of adding a second voter that never
starts, and losing the quorum, cannot happen.

## Finer points at release 0.2

These complete [the rule for unknown callers](../docs/internals/protocol-members.md#a-caller-that-a-node-does-not-know).

An unknown caller is always refused. If it has a certificate for its address, and names a cluster,
the node weighs that afterwards. A caller that is believed becomes a peer, and its next call is admitted.

| The node | The caller | What the node does |
|---|---|---|
| Has never seen a term | Is not in `--initial-cluster`, whatever its token and settings | Refuses to be founded, until it is restarted |
| Is blank, and for 5 s no peer has named a cluster | Is also *credible* | Asks it, and joins its cluster as in R7 |
| Has had no leader for 5 s | Shows a genuine *card*, with a later configuration than the node's | Takes that as hearsay |
| Takes itself for the only voter | Shows a genuine card, and cannot be a member that it once removed | Stops serving, until it is restarted |

A configuration lists only the last 16 members that were removed. Once that list is full, any address in `--initial-cluster` may be a
removed member's, so a node that has such a configuration admits none on the flag's word alone.

A blank node knows no secret by which to tell its members from others. So a caller is credible only if it has this node's token, and the settings say to
trust it: in plain text, or when it passes `--peer-cert-allowed-cn` or `--peer-cert-allowed-hostname`. Otherwise the
node stays blank, and its status asks for the present `--initial-cluster`.

A member that is refused as unknown shows its card: its era and its committed configuration, sealed with SHA-256 and the cluster's
full id, which no client or stranger knows. A card counts only if it lists both nodes, is of the node's own era, and does not come from
an address that the node knows to be removed, unless the card shows that it was added again. A member that was removed longer ago has no later configuration that lists it.

A removed member still knows the id, so while its certificate is good it can make a card for another port of its machine. So where peers
use TLS, the leader logs a new *secret* as soon as a removal is committed, and after a forced recovery. A configuration keeps the last 16.
It also marks, for each member, the last secret at whose drawing the leader had seen it keep up, and keeps that and the eight on each side. So a member's secret stays however long it is away.
A node may hold a secret before it learns of that commit. It then still asks the removed member for help, but tells it nothing, unless its own recovery waits for it.

A card is *genuine* if it has the node's newest secret, or the node knows of no removal. Nor does a caller need one if it could pose as a member
anyway: in plain text, or with a certificate that is also valid for a member's host. A node that went down between a removal
and its secret, or runs on a copy of its disk from 16 removals ago, can believe no other card. Its status then asks for the present `--initial-cluster`.
[No proof can keep out](bugs/s30-a-removed-member-forges-a-card.md) a member whose removal the node has missed.
