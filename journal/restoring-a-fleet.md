# Restoring a fleet, and shipping its backups

## The problem

In a trial of 12 clusters, the loss of the site took 60 calls of `caulk restore`, scripted from the lock's JSON, and the backups survived only if their folder did.

## The design

`fleet restore` only writes files: for each cluster one backup of the chosen moment, and a lock with that backup's hash. `apply` sends it to the blank members, which then go
through the same agreement as after `caulk restore`. So the rules for a new identity and a safe revision are not written twice, and every step can be repeated.

The options below were weighed by argument. Only the chosen ones were built, and nothing was measured at real sizes.

| Question | Chosen | Rejected, and why |
|---|---|---|
| How the backup reaches a member | `apply` sends it in pieces over `/admin/`, and the member checks the lock's hash | A shared mount would give every machine every cluster's data |
| Who receives it | An ordinary blank node, which then starts afresh | A receiver that runs in place of the node is simpler. But a member that later lost its disk, and still had that lock, would wait for ever and not be repaired |
| When the directory changes | At the next start, before any node runs, and only if it is still blank | A check while the node runs would race with its joining a cluster |
| New directories, if the lock is lost | The serial goes on from the time | A serial that began again at 1 would name the old directories. A random suffix would leave later moves to collide |
| Ports | New ones, and the old are never used again | The same ports would spare the clients a change, but they could then reach both histories through one list |
| The new cluster's backups | A folder of its own, `NAME@SERIAL` | In the old folder, a returning site would ship other files under the same names, and `archive.extent` too |
| Where the chosen backup waits | Outside any cluster's folder | As the new folder's first backup, a restore to a wrong moment that was abandoned would become `latest` |
| Some clusters cannot be restored | Nothing is written | A partial lock would make the same command mean something else the second time |

Without a lock, the old members are looked for where the file would place them. That finds a fleet that has never moved, and may miss any other. The same goes for restores that the lock [has missed](bugs/w1802-an-old-lock-hides-a-restored-cluster.md). Hence the warning that a person must keep the old site off.

## Shipping

A file of changes used to end only at 128 MB or at a full backup, so shipping finished files would have lagged by an hour. To ship the growing file again and again costs bytes by the square of
its length. So the follower finishes a file every `ship-every`. The default is 5 minutes, because each new file reads the heads of all the others: a day's are 288, and at one a minute they would be 1,440.

The folder's `archive.extent` names changes that are not shipped yet, and would make `latest` refuse the copy. So the shipper writes one of its own, last. If a site dies between its very first
file of changes and that extent, `latest` is refused, and a revision or time works.

A trial of a real fleet file must not upload among the real backups. So it runs the command only if that mentions `TRIAL_DIR`.

## What is left

`apply` rewrites the lock once for each cluster that it begins. Kubernetes is not covered.
