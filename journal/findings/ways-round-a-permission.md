# Looking for a way round a permission

Somebody who had not written the users and roles read them, and their callers, as an attacker would. The rules in
`grants.rs` held. The holes were all beside them: in which state is asked, and in who the caller is taken to be.

## What was found

The first four were reproduced on real processes before they were fixed. The rest have unit tests.

1. **A node that restarts lets in whoever was allowed in the past.** It replays its log, and answered serializable reads
   and watches from whichever state it had reached. After an absence, with its peers down, it stayed there. A client with no user read a key
   from before `auth enable`; a deleted user's certificate would have done as well. "A request is checked against the
   state that it runs on" was true, but nobody had asked how old that state could be.

   Now each process asks the leader for one read index, and shows nothing of its own until its state has reached that.
   The commit index on its disk would not do: it is saved lazily, and a blank node has none. The price is that a node
   which starts without a quorum serves no serializable read. Its probes still pass.
2. **A certificate with two common names was taken for the first.** etcd takes the last, and so does an authority that is
   written in Go. `CN=root,CN=app` founded a cluster. The last counts now.
3. **`UserAdd` with a `hashedPassword` gave the user the empty password.** The field was ignored. It is now used.
4. **A node with no state loaded took plain text on loopback for the administrator,** since it cannot know that
   authentication is on. That was documented, but a plain-text port beside a TLS one is common, and a local user need only
   wait for a restart. A node that can check certificates now never lets plain text reach `/admin/`. A node that has no TLS
   keeps the old rule: there is no other way to recover it, and its passwords cross the wire in the clear anyway.
5. **One user could keep root from logging in,** by holding all 262,144 tokens. Each user may now have 256 whatever the total.
6. **Made-up tokens cost a request to the leader each,** outside their source's share, and could fill the table of tokens
   that a node renews. They are now charged to the source until they prove valid.

Three gaps that the author had listed are closed too. Sources take turns at hashing passwords. Users, roles and tokens
count towards the quota. The permission to list many leases is checked by a job.

## What held

By reading, and by the tests in `compatibility/permissions.rs`: nested transactions and their compares, `prev_kv`,
`ignore_value`, empty and open-ended ranges, watches that are open or catching up at a revocation, leases, locks and
elections, RangeStream, the gateway, the log service, snapshots, hashes, compaction, changes of members, the metrics
port, forwarded and resent writes, and tokens after a new password, `auth disable` or a restore. A rebuilt response is
not checked again, but it is only what the old leader had allowed.

## What came of the rest

- Whoever knows the id of a lease that has no keys can attach a key to it, and its holder can then neither use nor renew it. That gives
  nothing that revoking it does not, which any user may do, in etcd too. But the ids could be guessed, which was
  [S37](../bugs/s37-lease-ids-could-be-guessed.md).
- A write-only user learns whether a key exists, from a deletion's count or `ignore_value`. etcd's API demands both answers, and the
  store's revision would tell it anyway. It shows no value.
- No meter counted the check of a lease's keys. That was [S38](../bugs/s38-permissions-were-checked-without-a-meter.md).
- A receipt was an XXH3 of its entry. Since [S3](../bugs/s03-forged-entries.md) it is a SHA-256 of that.
- A revoked certificate kept its open connections. Since [S2](../bugs/s02-a-revocation-fails-open.md) it does not. That was tried on
  three real processes: within 2 s its watch and its idle HTTP/2 connection were closed, and another certificate's were not. A revoked
  member lost all its links within 3 s, and could commit nothing.
