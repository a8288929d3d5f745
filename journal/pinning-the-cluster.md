# A command pins its cluster

**The problem.** Commands took whatever answered at an endpoint for the cluster that was meant. `replace` removed a member of another cluster
([W460](bugs/w460-replace-turned-to-another-cluster.md)), and backups saved another's data ([W461](bugs/w461-a-backup-saved-another-cluster.md)).
`keeper` had a check of its own, for one of its three ways to a node.

## Keeping to the cluster

| Option | |
|---|---|
| Check the id in each answer | Too late for a write |
| Check each endpoint once, at the start | A port can change hands while a command waits, and tonic reconnects by itself |
| A header that the node checks | Exact, also behind a proxy. But 0.2 and etcd ignore it |
| Ask on the connection itself, before each call | tonic may reconnect between the question and the call |
| **The header, and a question after each connection is made** | The question goes over a second connection. If the port changed hands in between, the first is dead |

These were argued, not measured. The question is etcd's MemberList, which needs no leader and no password. So no password is sent to another cluster.

## Choosing it

A fleet's lock has the id. A folder of backups says which cluster it is of. Otherwise all endpoints are asked at once.

| Option | |
|---|---|
| The first answer | The order of the endpoints, or a race, would choose |
| The cluster with the most endpoints | A guess, and `finalize` cannot be undone |
| Every endpoint must answer | `replace` is for when one does not |
| **All that answer must agree, and their cluster must account for half of the endpoints** | A silent endpoint counts for it if it lists a member there |

A folder goes over to another cluster, as it must after a restore, only if that accounts for over half. A running `follow` never goes over to one that it
has seen beside its own.

**Cost.** One more connection to each endpoint at the start, and one for each connection made. A member that is silent delays a command by half a second,
and by up to 10 s while most endpoints are unaccounted for.

**What is left.** With no lock or folder, two endpoints of which only the stray one answers look like a cluster with one stale endpoint. If most of a folder's
endpoints pass to another cluster with a higher revision, that looks like a restore, and `follow` goes on after a warning. Nodes of 0.2 of two clusters behind
one name are told apart only by backups, which check the answer too.
