# A token is a random number, and the log says whose it is

## Problem

A client trades its password for a token, and sends that with every call. The token must work on every member and
outlive the leader that issued it. It must end when the password changes. Checking it must cost next to nothing, since
authentication may add only 5% to the CPU for a write.

## How we knew

From reading etcd and its clients. etcd's default token ends five minutes after its *last use*, and clients rely on that:
aetcd authenticates once, when it connects. A token that ended at a fixed time would cut such a client off after five minutes.

## Options

Only the last was built, so the others have no figures.

| | |
|---|---|
| etcd's simple tokens: each member keeps them in memory, with a timer of its own | A token that is used on one member runs out on the others, so it fails just when its client fails over. The timers are in no checkpoint |
| Signed tokens, such as JWTs | No entry for a login. But they end at a fixed time, by wall clocks that must agree. The signing key would be in every backup, or a file to be distributed. Ending one early takes state after all |
| Signed tokens, with each member extending those that it sees | The first option's failure at a failover again |
| **128 random bits. The replicated state maps their hash to a user and a deadline** | An entry for each login, as in etcd, and a few for each token in use |

## What failed

Our first plan put off the deadline at every use, which would have made a write of every read. Now a member renews each
token that it has seen, or that has a call open, four times in its time to live. For a token that is in constant use on
five members that is 20 entries in five minutes.

## Decision

Random tokens in the replicated state. Only a token's SHA-256, cut to 128 bits, goes into the log or to a peer, so a disk
holds nothing that can be presented. Deadlines are on the [lease clock](leases.md), which stops without a leader: an outage
ends no token, and so is not followed by every client's password being hashed at once. A use that a member could not log is
[allowed for](bugs/w60-a-use-of-a-token-goes-uncounted.md).

A password is verified outside the log, on two threads apart from the node's, and the entry that issues the token names the
hash that it matched. If the password has changed meanwhile, that entry is refused.

The price: `Authenticate` needs a quorum, there can be at most 262,144 tokens, and tokens that another system signs do not work.
