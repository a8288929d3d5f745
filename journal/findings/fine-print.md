# The fine print that the manual leaves out

These passages were cut when [the manual was shortened](../the-manual.md). They were true of 0.2 just before its release, and are
not kept up to date. Most describe a rare case in which the program's own message says what to do, or a constant that the code names.

## `caulk recover`

If most voters' disks are missing, those that are left may not know the newest members. Then most of the endpoints must answer too, and most of each `--initial-cluster`.
So must most of the voters that a node on an empty disk remembers in its `--run-dir`. If no disk names the members, a list of one counts only with `--initial-cluster-state existing`.
If every voter has moved, first restart the keepers with the new addresses in `--initial-cluster`. Otherwise they admit nobody, and what only they hold is given up.

Add `--plan NAME`, with the name that the dry run printed, to accept that plan and no other. It then refuses if anything but the revision has changed.
Without that, if a member has gone away meanwhile, and it would keep less than you were last shown, it prints the new plan and stops, once.
Otherwise it halts the members and has them search their disks, which may keep more: the dry run lists that as "Maybe kept". If that would keep less, or finds another branch, it stops there.
It stops too if the plan needs a state that is only in memory, and no member has written that out within `--timeout`. Do not restart them:
free some space, and run it again. `--without-memory` goes by the disks alone, and prints what that gives up.
A checkpoint that only a minority have, and that takes the place of log, is first copied to a majority, by way of this command.
If most have no room for it, or for the log before a lost entry, it stops: free some, or copy the data directories and add `--accept-few-copies`. That also gives up the log before a lost entry, to make room.
It usually waits out `--fsync-window`, so `--timeout` must be longer than that.
An endpoint that is silent, and not just closed, adds about ten seconds. Halted members say `lost`.
It returns when the cluster takes writes. If it is interrupted, or more damage comes to light, run it again. Afterwards:

- The log uses the given-up indexes again. A tail that had printed a record at any of them ends with an error. From now on a reader that begins anywhere but at 0 is
  refused, unless it gives a receipt of this history: `--after RECEIPT`, or `after` in its request. And `append --after` refuses a receipt that has
  been trimmed, since nothing can then tell whether its record survived.
- Where entries are `Unreadable`, the log has a gap until it is trimmed. The records on both sides can be read. `caulk log read` and `tail` warn as they pass
  it, and other clients find it in a page's `lost`. The receipt of a record in it is contradicted.
- `caulk aside --data-dir DIR [--json]` prints the given-up writes that a member could read, with their values, so that they can be made
  again. It may run beside the node. The `aside-given-up-*` and `aside-checkpoint-*` files stay until you delete them.
- If it was interrupted, and the members that it had not halted then resumed by themselves, start the halted ones on empty directories.
- A member that returns later sets its extra entries aside too, and follows the rest. It logs which, and if it knew them to be committed, `caulk status` and
  `CaulkCommitsSetAside` warn until it restarts. But one that has authentication on follows only a `recover`
  that showed an administrator's certificate or the secret. Otherwise it stays without a leader, until it is given an empty directory.
  One that was at work after the `recover`, by its own clock or its old leader's, reports two histories. If that clock was just fast, give it an empty directory.

`caulk recover` keeps the users as they were at the last entry that it keeps. If it gives up entries, a revocation or a new
password may be among them. It lists those that it can read as "Access", so check them, and other recent ones, afterwards. Unless a member
saw authentication on within what is kept, it says "Maybe open", and refuses without `--accept-auth-off`.
A member that has rebooted with no file left but its checkpoints cannot tell whether authentication was on. From then on, its cluster counts as one in which it has been.

## Waits and reports of a loss

- **Fewer than two healthy nodes are left.** After all five lose power, for example, the cluster waits for all five,
  since the absent one may have the only copy of a write, and for its keepers. One healthy node is enough if another member had already been
  away for some seconds, for then that is on record. After a clean shutdown, by SIGTERM, any four of five are enough, and three are not.
- **The three that lost power had been running without the other two,** or had been until less than W before. The two may have
  missed commits. A second of the three is enough here, if the newest entries of both are undamaged, and
  `--survive-power-loss-of` is not `rack`.
- **The returning node was wiped, lost all its metadata, or was put back from a copy or an image.** It cannot show that it had not
  been one of three that ran alone.
- **The returning node's settings have changed,** and it has seen no commit under the new ones.

- **An entry that some node, or its machine's memory, recorded as written has no copy left,** though no client was ever told of it.
  After a blackout, an intact later entry is such a record.
- **A majority cannot tell where their logs ended,** because those ends or their metadata are damaged or gone, or their disks are known to have gone back by more than W. Three
  wiped disks are such a case, even if their machines kept running and the other two nodes are whole. A learner counts
  among them until it has recovered. So does a disk that returns with no metadata to a machine that it left in that state.
  A lone voter that has lost its metadata and its memo is such a case too: nothing shows whether its log is an older copy.
- **One voter is on another directory, and with those that have lost their metadata that is a majority.** One wiped disk and two
  without metadata are such a case. The missing directory could hold terms that nobody else remembers.

A report rests on answers that are a moment old. So it can come just after a member's repair has made it untrue, and it then ends
with that member's next answer.

A node waits only for the voters that it knows of. A learner gets 10 s to answer, and anyone else three heartbeats. So a set of voters can report
an entry that they have all lost, although a learner or a later voter has a copy, or has heard that it was trimmed. That takes
damage to their record of the trim, or of the change of voters, too. The report ends when that member answers, unless it has
been removed.

After a wipe, an old entry that no voter has may count as trimmed and not as lost, if a leader had proposed that trim
and a checkpoint holds the entry's effect. No key changes. History ends one trim early.

- For about a day after a `restore` or `recover`, the jump stops at the clock's revision, so that another of those is still above it. It is then only as right as
  the leader's clock. If a second blackout drops the jump, and the clock was unset at the first or is behind at the second, the revision goes back.
  An unset clock also puts the revision hours ahead, and until the time has caught up, `restore` needs a `--bump-revision`.

## Members

It adds the new machine as a learner, shows how far it has come, and removes the old member only once it has caught up. The old one may be
running or dead. It refuses the address of a member that votes already, and a newcomer that seems to be taking another member's place. If the command is interrupted, run it again, and add `--adopt` if you gave the old member by its URL, or gave the
newcomer another name than the one that it printed. Such a newcomer needs that flag too at an address from which a member has been removed. Then stop the old machine, which is refused from then on, and put the new address in place of
the old in the others' `--initial-cluster`. Revoke its certificate, too. A member that was down meanwhile
learns of the new one by itself. The command needs an administrator, and a leader: without one, recover.
A cluster of one member just starts at its new address.

Once its removal has begun, the old member answers "no leader", so that its clients go elsewhere. A new address with the host of another member needs
`--allow-shared-machine`, unless that is loopback or all are there already. Two names for one machine are not noticed.

- **A cluster does not grow from one voter, or shrink to one,** unless its leader runs with `--allow-lone-voter-changes`. With that
  flag, never put back an image of a disk from before the cluster grew: it serves its old keys until another member calls it. And a
  power loss in the middle of a change to one voter is reported as a loss, after which `caulk recover` keeps everything.

A member may have several peer URLs, but its peers dial only one: the first that it advertised at the founding, or that `member add` was given.
Elsewhere their order does not matter, nor do capitals, a final dot, or how an IPv6 address is written. A name and its IP address are different URLs.
A node that learns an address or the token from its peers logs that, and starts afresh within the same process.

- **A cluster of one that has only its checkpoints left** is blank, until it is given `--initial-cluster` and `--initial-cluster-state existing`. Then `caulk recover` can use them.

If one rack holds a majority, the leader moves out of it by itself, since the cluster is then quicker to return from that rack's outage. `etcdctl move-leader`
overrides that, until the next election, or until a member outside the rack has been down.

If `--run-dir` is on a disk, the node keeps its memo in `/dev/shm/caulk-UID` instead. If that cannot be used, or has no room, every restart counts as a power loss,
and the node's log and `caulk status` warn of that. Each path that has been a `--data-dir` takes 12 KiB there until a reboot, even once it is deleted, since the memo of a
wiped disk may be the last evidence of a write. Give a cluster that you will throw away a `--run-dir` of its own, and delete that with it.

## The warnings about DNS names

| It says | Do this |
|---|---|
| the look-up of a name fails, or takes over 2s | Mend the name servers. Until then, two members that both move cannot find each other |
| a member is answered where it calls from | If that outlasts the name's TTL, check the record, the firewall and its `--listen-peer-urls` |
| a process is not heard, since two run as one member | Stop the wrong one. The one that the name leads to is heard, unless the other took over while it was out of reach. If the right one is still not heard, restart it |
| a process is not heard, since another took its place and has fallen silent | Leave the other off. The one that the name leads to is heard again after 8 s |
| a process is not heard, and no look-up confirms its address, or it cannot be dialled | Mend the name servers or the record. Or make sure that the other process is off, and restart this one |

## The index, history and restores

A member keeps an index of its keys, in files named `index-*`. It starts from that, and takes writes, reads and watches while it reads its values. A call that needs one waits
until that has been read. A backup or a hash waits for all, and so do `loaded` in `/status`, and `/readyz`. A member that has them all is preferred as leader.

The index has the keys' names, the users and their password hashes, so protect it like the other files. It may be deleted at any time. If it is missing or damaged, the
member first reads its checkpoint and the log after it, which can take minutes with 8 GB.

**A state of over 100 MB should have nine times its size, not six.** The log then grows by three times the state, and a member writes about half as
much. The leader uses only what the smallest disk has beyond the rule above, so a disk that just meets that rule is used as before. Nothing changes
until `caulk finalize`, or while a member that has not yet told its size is away. Members that share a disk each count all that is free, so give that one nine times, too.

`--retain-time 10m` keeps more log, until the history reaches that far back. It keeps at most `--max-retain-bytes` (16 GB), and no more than the smallest disk
has to spare. Size the disk with that figure in place of `--retain-bytes`, and give every member the same values. The times are the leaders' wall clocks, so a clock that
jumps ahead shortens the history once, but never below `--retain-bytes`. Log from before `caulk finalize` has no times, and is kept by its size alone.

Then start them all, and do not run `caulk init`. A damaged backup is refused. The list and the file must be the same for all.
As in etcd, the members need no `--initial-cluster` when they start, and one that names other members, as from before the cluster grew, is refused.
If `restore` is not given the list, the first start must be, even for a cluster of one.

The members are `waiting` until all of them run, and each says for whom. A blank node cannot stand in: if a machine is gone, restore the others with an
`--initial-cluster` that lacks it, and add it later. They also listen for three seconds, and wait while a member of the old cluster calls any
of them, whatever its token, or a restored member that their list lacks. They then draw the new cluster's id, and unpack the backup.
The revision is taken from the clock, as after a `recover`, so it is above all that the old cluster used, however old the backup is.
Watches that resume end as compacted, and their clients read afresh. The members wait while their clocks are unset, or not above the backup's revision.

If a disk is lost during the unpacking, the cluster waits for it as after a blackout: run `caulk recover`.

## Small differences from etcd

**RangeStream** is `UNIMPLEMENTED` for a sort order other than the keys' and for filters on revisions, as in etcd; also for a sort target with no
order, which etcd lets pass. Each message has at most `--max-request-bytes` of keys and values, or one key.

A transaction that deletes to the end of the keys and then puts a deleted key with `ignore_value` or `ignore_lease` creates the
  key, with no value or no lease. etcd 3.5.1 panics.

**Watches.** One that ends for a compaction frees its id at once; etcd keeps the id until the client cancels it.

**A Lock or Campaign call that is given up** leaves the queue only if somebody is still ahead of it, and no later call with the same
lease has taken its place over. Such a call writes the waiting key again, which takes a revision. A key at the front goes only with Unlock,
Resign or its lease, so a client that gives up for good should use one of those.

**The wire.** A gRPC request may be compressed with gzip, and the limits then hold for its expanded size too. Answers are never compressed. A call or stream ends at its
`grpc-timeout`, on the gateway with 504. There is no reflection, no WebSocket gateway, no v2 API. The gateway also takes base64 without
padding, which etcd 3.5.1's refuses. `--max-request-bytes` applies to reads
too. On the gateway, one request of a stream is at most 64 KiB, and each response is one line and one HTTP chunk. Only a response of over 128 MiB takes several chunks,
which `fragment` in the watch prevents. A response of over 32 MB does not pass between nodes: a follower reads it from its own state. If that is not loaded within half of `--request-timeout`, the read fails as `UNAVAILABLE`.
Otherwise it answers at once with `RESOURCE_EXHAUSTED`. A call whose `:authority` is malformed is reset, where etcd answers it. The URLs that
etcdctl 3.4 sends there are let in.

## Connections and memory

Each connection is an open file. A node sets 512 files aside for storage and its own links, or half of its limit if that
is less, and does not start with a limit under 128. It divides the rest, and warns if that leaves clients fewer than
`--max-client-connections`. Give it at least 11,000.

| Allowance | At most | With 1,024 files |
|---|---|---|
| The peer port, until the handshake has shown a member | 128 | 64 |
| The peer port, after that | 64 | 64 |
| `--listen-metrics-urls` | 256 | 64 |
| The client port | `--max-client-connections`, 10,000 | 320 |

When an allowance is full, the source with the most connections loses one to the newcomer. If that is the newcomer's own
source, the client port closes one that has made no request in its first second, or else refuses the newcomer. The other
ports close that source's oldest. Point liveness probes at a metrics port, where no client can crowd them out.

One source gets a fifth of `--max-client-connections`, or 2,000 if that is more, and is then treated as if the port were full. Each of
its connections can hold about 200 kB of unfinished TLS records and HTTP/2 frames. A node with no certificate for clients allows one source 5,000, since each then holds under half as much. Those beyond the usual share may have 100 calls open each.
Raise the flag if more clients share one address.

Each of these is one pool. A source may take more while it holds less than is still free, so one that is alone gets
half. However full the pool, it may have a quarter of an equal share. Once its shares of all but the last come to 384 MiB together, it may have
only a 64th of each. In that sum a stream counts for 18 KiB, a call for 4, and the larger answers for no more than 192 MiB.
The old revisions that it reads count too, as far, also on a leader to which its requests are forwarded, and so do up to 2,048 of its connections, at 48 KiB each. Those that only plain text allows count for 64 KiB each, and an HTTP/2 header that waits for its next frame, or has stopped after over 4 KiB, for a request of 1 MiB. An answer, a read or a connection that would take the sum beyond 416 MiB is refused.

| Pool | Size | Past a source's share |
|---|---|---|
| Requests, from their first byte until they are answered or their stream ends, with the copies that a call keeps. Each operation or string counts for at least 128 bytes | 256 MiB | "too many requests". It had no effect |
| Open calls, and unread answers under 4 KiB, refusals among them | 65,536 | The same. At three quarters of the pool, its connections with a full socket are closed |
| Open streams, and calls that wait for others, such as locks | 32,768 | The same |
| Watches, at 1.5 KiB and their keys each, also those of observers and lock waiters | 256 MiB | The watch is refused with "too many requests" |
| Backups that are being sent. Each keeps what has been overwritten since it began | 4 | "too many requests" |
| TLS handshakes in progress, at up to 75 kB each | 2,048 | The next waits its turn, within its 10 s |
| The room that HTTP/2 keeps after a burst, at 1,800 bytes for each call that a connection once had open | 128 MiB | Connections that grow, or keep over 256 KiB, are asked to reconnect. Those that stay are closed after a minute, or once their source holds the whole pool |
| Passwords that wait to be hashed | 2,048 | "too many requests" |
| Tokens that the node has yet to see proved valid | 2,048 | The call goes ahead, but does not renew its token |
| Tokens that the node renews, of which one source gets 65,536 | 131,072 | The same |
| Unread answers under 4 MiB | 256 MiB | A call that only reads waits its turn. If no earlier answer is read for `--request-timeout`, it fails as `UNAVAILABLE`. Any other call's answer is dropped. It may have written, and gets "request timed out" |
| Larger unread answers. One may be larger than the pool | 384 MiB | The same |
| Reads that wait for room in those two | 4,096 | `UNAVAILABLE` |
| Unread messages of streams | 128 MiB | The stream waits, and loses nothing |
| Events that wait in the node for those streams, with 256 bytes more each, and at most 4 MiB for each. A source may always have 4 MiB | 256 MiB | The same |

Sources also take turns on the thread that serves them, half a millisecond each. So do their handshakes on the peer port.
A source is not read while 1,024 of its calls wait for their first turn, nor a connection for a millisecond after each eight SETTINGS or GOAWAY frames.
A connection with at most 4 MiB unread may take its source to three quarters of a pool of answers. A source has at most
12 MiB, or 6,144 requests, inside a node at once, and its others queue outside. That includes the requests that its streams,
locks and probes make. Renewals of leases have room for 256 more. While its requests take over two thirds
of their timeout, that room shrinks, down to 256 requests, and the rest are refused within a second. While
writes are slow, the same 12 MiB may be 24,576 requests, and three fsync windows are not held against any of them. One connection may have
`--max-concurrent-streams` calls open, 4,096, and on a metrics port 8. One request is at most `--max-request-bytes`,
1.5 MiB.

## Cut for release 0.4 from the limits, the keepers' page and the runbook

These passages were true just before 0.4, and are in the words that those pages then used.

### Failover and the choice of a leader

Replacing a silent leader takes 1 to 1.5 s if its disk was
slow, or it wrote a batch of 512 KiB or more in the last 3 s. During a batch of 8 MiB or more, it can take 12 s longer.

With `--rack` labels, a voter in one of the smallest racks leads, so that a larger rack's outage needs no election. If that rack is a distant
site, move the leader once with `etcdctl move-leader`. It does not go back by itself to a voter that is far from the rest.

A leader whose disk, CPU or link stays much slower than its followers' for 4 s hands over. On an overloaded machine or network, a flood of large writes can
cause that. A follower that is starved of CPU cannot answer its own clients in time, so leave some to spare.

### Disks that are known to drop syncs

A disk is *on record* once an outage has shown that it dropped a write which it had synced. Within seconds that holds for every member and
keeper on the same file system, in any cluster, if they share a `--run-dir`. `caulk status` names them, and each has the file `drops-syncs` in
its data directory.

- **To put a disk on record,** make that file, empty, in any data directory on it.
- **To clear it,** once its write cache is safe, delete the file from any one data directory on it, and restart that member without a reboot
  in between. That clears every node on the disk. To do so during a blackout does not prevent its report.

The record outlasts a wipe or a restore, since [the machine remembers it](../../docs/operating/deploying.md#what-a-machine-remembers). It moves with the disk, and not with a copy
of the files, and a new file system has none. On others than ext4 and ZFS, containers share it only if they mount the same folder of the disk. Each btrfs subvolume has its own.

A member on record counts one window later after a clean stop. One that was itself caught also does so after 10 s without a majority.

### More waits and reports

Two members that have both moved wait until DNS knows one of the new addresses.

- **The node's disk has moved** to another machine id, hardware UUID, data path or run directory. Any third peer is enough, if it has its own disk.
  Beside two wiped disks, or one of three, only `caulk recover` ends the wait.

An empty node can usually answer for one whose disk is gone. But once four members have lost their power or their disks, the
cluster waits for the disk itself, or for `caulk recover`. That begins at three members with `--strict-recovery`, or if they
span racks under `--survive-power-loss-of rack`.

With `--fsync-window 0`, any three intact disks resume where they last ran, as in plain Raft. A member with a new machine, container,
data path or run directory first asks its peers, and may wait for absent ones.

- Half the voters or more start on copied or earlier directories. Fewer suffice if others have lost their metadata. A btrfs
  snapshot counts as a copy.
- In a blackout, two disks drop writes, and all but one do so or are behind: four of five drop, say, or three beside a voter that
  went dark a moment earlier or whose log's end is damaged.
- Four disks that are [on record](../../docs/operating/limits.md#disks-on-record) lose power together, or their machines lose their memory
  without a clean stop.

`caulk recover` can only go by the disks that are left. If they show two
branches, you must choose one. If none shows that a leader was deposed, it keeps that leader's last entries, so a write that
was reported as failed can take effect.

A node may not vote until it has repaired all that it has found. With thousands of flipped bits, that takes as long as reading
its log: about 25 s for 500 MB at a `--recovery-budget` of 20 MB/s.

- A member that was away may refuse newer members if all those that it knew are gone. Give it the current
  `--initial-cluster`, and an empty directory if it missed a `caulk recover`.

- A read or watch from a skipped revision is told "compacted". The node then logs `a client has seen revision ...`, which
  means that acknowledged writes were probably lost. A watch causes only a warning, since it may be waiting for the future.

- For about a day after a restore or recovery, the jump depends on the leader's clock being right.

### Keepers

A voter that loses power within a
window of starting or ceasing to rely on keepers can tear all its metadata, and then [needs a third peer](../../docs/operating/limits.md#when-caulk-waits) to vouch for it.
The other costs arise when a majority of the voters and keepers fail together. With good placement, that takes two racks.

- **A wait.** After a blackout, the cluster always waits for its [backstops](../../docs/operating/keepers.md#backstops). If no keeper has run all along, or after a blackout of the voters, the cluster waits for every voter and keeper.
  It does not wait for a keeper that had died earlier, by about 4 s under load or 14 s when idle, nor after a clean shutdown
  of all the voters.

| The gates open | And shut |
|---|---|
| When the voters have been too few for 3 s | A second after there are enough, or no majority |
| When a voter that the others cannot spare gets SIGTERM. It waits for that, so no write is slow | A few seconds after it is back |
| When `caulk fleet hold` holds such a voter. It waits too | The same, or after a minute if the voter goes on running. Stop it with SIGTERM then |

Declare both keepers. One alone spares the person, but writes wait for the other's gate. The flag takes effect at format version 4, so after
[`caulk finalize`](../../docs/operating/upgrading.md) on an upgraded cluster. `--strict-recovery` still reports every blackout that takes the keepers.
To add or drop the flag, stop the keeper with SIGTERM while the cluster is healthy. `caulk status` shows its role as `power-safe keeper`.
While it stands in, its disk does three syncs for each batch of writes.

Never put back an image of such a keeper's disk. Use an empty directory. caulk recognises an image if a voter knows that the keeper had saved more. That
covers an image from before the last few seconds of writes, but in a quiet cluster it may miss one that lacks only the last burst.

A keeper is caught if it returns from a power cut without a save of which it had told the leader. Its disk then goes on record, it counts as
an ordinary keeper, and `CaulkKeeperNotPowerSafe` fires. So it is when anything else puts that disk on record. Do not rely on being caught: the first
power cut may be the blackout.

Every write waits for a backstop's sync, so its disk must be as quick as the voters'. It takes
what a follower's log takes: one sync for each batch, and every byte. At 8,000 writes a second that was 1,000 syncs and 7 MB a second, for 2% more CPU and the same median latency.

`caulk keeper add` refuses the machine of a member or of the other keeper, unless you add
`--allow-shared-machine`.

### The runbook

Each command keeps to one cluster. It refuses endpoints of two, or of one that accounts for less than half of them, and lists
which is which. If another cluster turns up later, or at a URL that a member advertises, that endpoint is named and not used.

Without `--plan`, `caulk recover` stops if it would keep less than the last plan that was
printed, which the members remember through restarts. It has then printed the new plan, so a second run accepts that.

| Cause | What to do |
|---|---|
| The log has two branches, and nothing shows which was committed | Copy the data directories. Ask the owners of the listed keys which writes were acknowledged, and add `--keep BRANCH` |
| Too few members answer | Start more, on empty directories if need be. If most disks are gone, most of the endpoints and of each `--initial-cluster` must answer |
| A voter may be running out of reach, and most disks are gone | It may know of newer voters. Bring it back, or see that it stays off and add `--gone NAME` |
| A keeper does not answer, and it or every voter has a new address | Restart it with the new `--initial-cluster`, and give its endpoint too. If it is destroyed, or you are rehearsing without a copy of it, add `--gone NAME` |
| A keeper answers at both its old address and a new one | Stop the one that lacks its disk, or has a copy of it |
| A member holds a backup from `caulk restore` | Restore the others too. To recover without that backup, start the member on an empty directory |
| Members have no room | Free some space, and do not restart them. As a last resort, copy the data directories and add the flag that it names: `--accept-few-copies` or `--without-memory` |
| Authentication may end up off | Add `--accept-auth-off`, and check `etcdctl auth status` afterwards |
| Changes to users or roles would be undone, or cannot be ruled out | Add `--accept-old-access`, and make the changes listed under `Access` again |
| You are not an administrator | Use [the administrator's certificate](../../docs/operating/deploying.md#tls). Loopback is enough only if the node checks no certificates and authentication was never on |

- Check any keys that the plan listed under `Maybe back`, such as locks. Their last writes may have timed out, and others may have taken their place since.
  If a member ran release 0.3, their clients may even have been told that they had failed, whatever the plan says.

- An append after a receipt that has since been trimmed is refused if the recovery may have given that record up. That includes the last few
  records, which no member knew to be committed. After a recovery at [format version 3](../../docs/operating/upgrading.md), it includes every trimmed receipt.
- Log indexes are used again, so a reader that does not begin at 0 must give `--after RECEIPT`. `caulk log check RECEIPT`
  says whether a record survived. Entries that the plan called `Unreadable` leave a gap in the log.

| Key | Holds |
|---|---|
| `outcome` | `planned`, `undecided` (see `branches`), `recovered`, `refused` (nothing changed) or `unfinished` (members may be halted) |
| `reason`, `error` | For the last two, a code and a message. The codes are `in_service`, `repairing`, `too_few`, `all_blank`, `forbidden`, `plan_changed`, `keeps_less`, `auth_off`, `old_access`, `few_copies`, `time_up` and `other` |
| `silent` | The endpoints that did not answer, and why |
| `plan.name` | The value for `--plan` |
| `plan.unheard_keepers` | By name, whether each such keeper is `silent`, `blank` or `partly_unread` |
| `plan.gives_up_writes` | Whether it gives up writes that a member knows of |
| `plan.may_give_up_writes` | Whether that is so, or cannot be ruled out |

While writes are slow, signing in is a
write too, and a change of members takes over 6 s.

**`caulk status` says that the leader's link is slow.** The leader hands over by itself, and `status` warns of that member for an hour. Check its
network. If the successor's link is slow from the start, it stays for half an hour, and the network probably cannot carry the load.

**The leader logs `slows writes`.** A member cannot catch up at the full rate, so each write waits for up to 1.5 election
timeouts.

A client that is slow to send a
request or read an answer has until 6 s after the signal. If keepers must stand in, it waits for [their gates](../../docs/operating/keepers.md#gates).

While `restart_is_safe` is false, a member first waits for up to a minute to save its state.

While `CaulkLeaderNotScraped` fires, `CaulkTakesNoWrites` fires only if the members lose their leader, or their requests fail.
