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
