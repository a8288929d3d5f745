# The fine print of setting caulk up

These passages were cut, word for word, when [the manual was rewritten](../the-manual.md) for release 0.4. They were true then, and are
not kept up to date. Most are inner constants, or rare cases in which the program's own message says what to do.

## From [fleets.md](../../docs/operating/fleets.md)

- Each cluster is led from one of the racks where it has fewest voters, and the plan evens the leaders out within that rule.
- From before a founding: `plan` asks the members before it changes or drops a cluster that is not founded, and refuses if they
  have data: Take the newest lock, or run `caulk fleet apply`.
- A member does not start blank beside data of its cluster that the lock knows nothing of.
- It never puts a keeper into a worse rack for that, so **mark two or more machines in every rack.** If a rack has only two, the
  plan keeps a new cluster's voter off them where the keepers will need both.
- `status` reports a keeper whose flag differs from the lock.
- That file also has the former ports.
- Without a fleet file, `caulk status --clusters FILE` reads the same list as `--adopt`.
- It refuses while a member has a certificate that does not work.
- `apply` puts nothing new on a held machine, and any operator's `release` ends a hold.
- A healer also hands the lead to the planned member, once another has had it for `after`.
- The cluster has no leader, or is below format version 4: Only a leader's word counts, and it must be able to refuse a step that
  is out of date.
- The member answers the healer, and reports no failed disk: The fault is probably in the network.
- The member's machine or the spare's is held: Somebody is working on it.
- Fewer than half of the rack's machines with members have answered for `after`: The rack is dark, or is still booting. So a
  machine that is alone in its rack is never healed.
- Another voter has damage, or the spare has not verified the whole log: The dead disk may have the last copy of an entry.
- `machines` others are being healed, or may be in clusters that the healer cannot reach: Each heal copies whole logs.
- The spare's rack would get a majority: With three voters in three racks, a spare can replace only the voter of its own rack.
  `plan` says so.
- The lock has moves for the cluster, or lacks one of its members: That is for `apply`, or for a newer lock.
- A spare never stands in for a voter in `recover`. A new leader counts silence from its own election.
- `plan` must reach a cluster's members before it takes a spare away, since that may have become a voter. Hand out such a lock at
  once.
- It exits 3 if the plan left a cluster there, because the file or `--only` left that one out.
- The files come in an order that leaves the copy restorable at each step, though `latest` may be refused until a folder's first
  `archive.extent` has arrived. Give `--at` a time then.
- `caulk_backup_shipped_timestamp_seconds` has the time up to which all is shipped, and `CaulkShippingLate` watches it. A trial
  runs the command only if it mentions `$TRIAL_DIR`, which is set there to the trial's folder.
- Without `changes`, it takes the last full backup before that moment.
- Without the newest lock it can only guess which ports the old members had. It is wrong about those that have moved.
- A later restore takes the folder of the cluster that had the name at the chosen moment.
- The chosen backups wait in `_restoring`, below `backups.to`, until `apply` has sent them to the members. So run both where that
  folder is. The members need no access to it.
- It does not ask etcd whether it still runs, and refuses a cluster that already has backups in `backups.to`.

## From [deploying.md](../../docs/operating/deploying.md)

- A member notes the mounts that its data is on, and any members that its `--initial-cluster` lacks. `init` and `--init-if-blank`
  then refuse to found a cluster on that path without them. It also notes that `--init-if-blank` has been used, which then founds
  no other. Each refusal names the file to delete if you mean to begin anew. Those of the flag are in the log of the member whose
  name sorts first. The file lies in `$CACHE_DIRECTORY`, which the shipped units set, or else in `/var/tmp/caulk-<uid>`. A new
  machine, container or `--run-dir` has none, and cannot tell a new cluster from one whose disks are all missing. Nor can a
  container tell that its host lacks the disk behind a volume.
- The same folder has a file `drops-syncs-*` for each disk on record. Deleting that clears nothing.
- A member also notes its machine's DMI `product_uuid` there. If that changes, as in a clone of a virtual machine, its disk counts
  as moved. Only root can read `/sys/class/dmi/id/product_uuid`, so the shipped units copy it to `/run/caulk-product_uuid`. A node
  that can read neither runs as usual, but cannot tell that it is a clone.
- A volume on a disk does not work, because the node then uses the container's own `/dev/shm`.
- Repair, checkpoints, loading and scrubbing get what the logs leave of the disk, and there is nothing to tune. The nodes learn
  how long a sync takes without that work, and slow the work down when it adds over 2 ms, or half as much again. Work that a first
  write waits for goes first, and scrubbing goes last. All of it keeps a small floor, so it always ends. Six nodes at most write a
  checkpoint at once, and none begins while clients have a backlog, but none waits over 15 s. A checkpoint waits for nothing if
  less than three times its size is free, and nor does loading the state once the log piles up behind it.
- Once a machine's nodes together take about a fifth of its processors, or half of eight or fewer, their leaders gather writes for
  up to 16 ms, which saves CPU. Other programs do not count. The nodes add up their time in the file `cpu-1`, both in the run
  directory and in `/dev/shm/caulk-<uid>` if that can be used.
- If a chain leads to both kinds of authority, it counts as monitoring's, and members refuse it as a peer's too.
- Open links outlast their certificates, so a member tries changed files on each of its peers within seconds. If that fails, if
  its certificate has expired, or if its files would not load at a restart, `caulk status` names the file,
  `caulk_certificate_unusable` is 1, and `fleet hold` refuses.
- For a token that another process issued, the line has a short mark, which is also in the line of that login.
- Names and keys are logged, up to 300 bytes, but never a password, a token or a value.
- Each address gets 100 lines for each call and ending, and then one in 10 s. All together get 2,000 for each ending, and then one
  a second. A warning counts what was left out.
- Six times the keys and values: Checkpoints (Raft's snapshots): up to three old ones and three that are being fetched.
- With the defaults, 100,000 keys of 430 bytes need 4.7 GB, and a million keys of 2 kB need 17 GB. If the keys and values exceed
  100 MB, allow nine times their size on every member: caulk then takes fewer checkpoints, and writes less.
- `caulk status` warns of failed look-ups, and of two processes that run as one member.

## From [upgrading.md](../../docs/operating/upgrading.md)

- Keep the other flags as they are: a directory of 0.1 does not record `--initial-cluster-token`.
- The voters are those that the cluster last had, whatever `--initial-cluster` says. Nobody waits for a learner or a keeper, and
  those migrate when they are started.
- A voter is gone for good: Add `--migrate-without NAME` on the others. That only opens their directories: they recover as after
  any restart, and still wait for it if it may have the only copy of a write.
- A member was down during the migration, or while 0.3 was finalized: Start it with `--migrate`. It migrates as soon as it hears
  that its cluster has.
- A process is killed, or power fails, during the migration: Start everything again with the flag. Those that have migrated lead
  the rest.
- A member's directory is empty: Start it with the flag too. It refills once the others have migrated.
- Damage hides a directory's version: Its process stays up and changes nothing, until a peer says that the cluster is at version 3
  or later, or the migration begins.
- **If the machines of 0.1 are rebooted or lose power,** their clean stops prove nothing. So the cluster waits for all its voters,
  and its revisions jump.
- **With keepers, a power loss on most voters needs a person,** if it comes before the migration is over and they were not stopped
  cleanly, or had been started again. The cluster reports a possible loss, as 0.2 does after any blackout, and `caulk recover`
  ends that, at the price of the old revisions. To rule it out, remove the keepers first and add them again afterwards.

## From [backups.md](../../docs/operating/backups.md)

- `take` and `follow` keep to the folder's cluster while any endpoint is of it. They go over to another, as after a restore, only
  if that has most of the endpoints.
- A restore makes a new cluster of exactly what the backup holds, but for a fleet's holds, and refuses a damaged file.
- A time, such as `2027-01-05T06:15:00Z`: No write that was sent later, by the clock of `follow`'s machine. It refuses if the
  saved changes end over 10 s earlier, or if that clock was set back and showed the time twice.
- `latest`: All that was saved. It refuses if the end of the changes is in doubt, or if a backup that is damaged or of another
  cluster may be later. It also refuses if the followed cluster was founded empty, and not restored, after another whose backups
  are still in the folder.
- If the members cannot read the folder, `caulk backup extract --dir backups --at 8811 FILE` makes an ordinary backup of that
  moment, in the format that the cluster had then (if `follow` kept up). A revision lasts until the next write, so give a time for
  the moment before `caulk finalize`.
- It knows where they end by the file `archive.extent`, so copy that first when you copy a folder that is in use. Without it,
  `verify` fails and `latest` is refused until `follow` has run again. It cannot tell that a whole folder is an older copy, nor a
  backup that was lost from one that was rotated.

## From [settings.md](../../docs/operating/settings.md)

- A leader trusts no wall clock for this, so after its restart it can keep up to twice as much.
- Those over 4 kB get 8 bytes of caulk's own in each block, which spares the disk a second write
- A process that has founded alone halts if a member of the former cluster then calls it. Restart it on its right disk, or as it
  is if you meant to begin anew.

## From [users.md](../../docs/operating/users.md)

- A new token is a write. A client that signs in with the password and also a token of the same user gets that token back, if it
  has over a minute left. While writes are slow, one without a token may get the last that this member gave its user.
- Such a watch is cancelled, and its stream then ends with the reason, or as `UNAVAILABLE` if it has other watches to resume.

## From [compatibility.md](../../docs/operating/compatibility.md)

- If the new leader refuses a write that was sent again, or its comparison fails, the answer is at once `request timed out,
  possibly due to previous leader failure`. The first attempt may still lie on the old leader's disk, where `caulk recover` could
  keep it. Send the request again for a definite answer. A comparison with a key's revision that was already out of date when it
  was first sent fails as usual. So does any write whose first leader has handed over, or stopped cleanly.
- A compare with an unknown result or target is refused, as is any unknown enum name in JSON.
- A request that could be read in two ways is refused: a `oneof` with two members, a JSON field with different values in its two
  spellings, or a number of over 15 digits written as a float. Names of users and roles must be UTF-8.
- Here a watch of the past is confirmed with the revision before its start. One of the future is confirmed only once the node has
  heard from a leader that it does not lag.
- A watch may start at the current revision even if the history ends there. It is "compacted" only if that change has been trimmed
  from the log, or if it asks for `prev_kv` and those values are gone.
- A member that stops cleanly sends it once more, also to a watch that did not ask for it, if its last message is in the older
  half of the history.
- Waiting Lock and Campaign calls end too, but give a new member 10 s to get its state.
- A node gives up a client that has been out of reach for 15 minutes. Only a client that sends keepalives notices that.
- Its time stands still while there is no leader, and otherwise passes by the slowest member's clock.
- LeaseLeases lists leases in another order than etcd's.
- Where slow disks or links hold answers up for over 250 ms, a lease is extended to allow for that. Its first such renewal waits
  for a commit.
- A denied one gets no answer, and ends its stream once the others are answered.
- A cancelled call can leave its key in the queue, and always does if it had reached the front. A client that gives up should call
  Unlock or Resign, or revoke its lease. A member that stops cleanly takes its waiting calls out of their queues, and ends them as
  `UNAVAILABLE`. One that crashes, or can commit nothing, leaves their keys.
- A common name that is a T61String names a user only if it is ASCII.
- A member's id: A member that is added at a removed one's URL gets a new id, as in etcd. Until an upgrade from 0.3 is finalized
  it gets the old one.
- A clean stop: Clients have 250 ms to take in its GOAWAY. A call that one sends later can be cut off. Streams of gRPC end as
  `UNAVAILABLE`.
- With syncs of 5 ms, a lone put takes about 13 ms, and 7 ms on etcd.

## From [request-limits.md](../../docs/operating/request-limits.md)

- A backup goes on, whatever is deleted or overwritten meanwhile. If it would keep many replaced values in memory, the member puts
  the rest of it in a temporary file in its data directory. That needs free space of seven times the state and 1.5 GiB more, and
  the backup ends if the disk then nearly fills. With less, a backup that is being read goes on from memory. One that comes to
  keep 192 MiB while its reader pauses is given up, unless three times the state and 512 MiB are free. That limit grows with the
  state, as a read's does. One address's backups share it, and it falls to 8 MiB if the address has filled its share of memory.
- One stream can carry about 2,000 first renewals a second after an election.
- A stream on which 65,536 leases wait for renewal is read on only as those are answered.
- It goes by the calls of that method, with a similar deadline, that it has just answered, so nothing is refused for this while
  there is no leader. A member that holds fewer than 128 calls refuses none, and nor is an address refused that has less than an
  equal share of them. Give calls a deadline of more than twice what they usually take. For 10 s after a client has given up a
  call, its connection's calls are also refused if they may have waited a quarter of their time to be read.
- Ordinary requests overtake costly ones, but costly writes queue together. Addresses take turns at costly reads.
- Reads of history that pass a huge deletion run one at a time.
- A follower that has just started forwards its reads, and the leader sends such answers at 250 MB a second in all.
- When many watchers become busy at once, their events can be later than etcd's until they have moved. With 1,000 that were sent
  1,200 MB a second in all, on a busy machine, the slowest events took 0.2 to 1.3 s. etcd's took 0.08 s at best.

## From [threat-model.md](../../docs/operating/threat-model.md)

- While sign-ins are waiting, a member's memory has quick hashes of the latest right passwords.
- Unread answers: 128 MiB of small ones, and 192 MiB of large ones: Reads wait, and fail as `UNAVAILABLE` if neither a whole
  answer nor a MiB of one leaves for 7 s. A write gets `request timed out`.
- Keys that are overwritten before its backups have sent them: 192 MiB, and as much again for each 768 MiB of state: The backup
  moves to the disk. Without room there, it ends with an error unless it is being read.
- Those 20 s start afresh with each 64 KiB of bodies on its connection, for up to 10 minutes. It must read waiting answers at 64
  KiB a minute. A connection with no open call is closed after 5 to 6 minutes. For streams other than backups, that rate is an
  average over up to 16 MiB, as long as the address has room for their messages and events.
- As in etcd, every signer in it, the trusted one too, must be an authority that is valid now, and must keep to its own
  `keyUsage`, `extendedKeyUsage` and `pathlen`.
- If it loses one authority's list, that authority's certificates are refused until the list is back, or the node restarts.
- Node's `fetch` looks like a browser.

## From [moving-from-etcd.md](../../docs/operating/moving-from-etcd.md)

- A permission that allows nothing in etcd, such as one that starts at the empty key, is left out and named.
- `caulk-lab move-from-etcd` rehearses and times the move.

## From [kubernetes.md](../../docs/operating/kubernetes.md)

- A rollout that took a second then takes about 20.
