# S3: a client of a restored cluster could forge entries

**Status: fixed.** Found by the review of bbff0a6.

**How it showed.** A user with one key stored a value with whole, valid entries inside. Root's watch was told of a write that nobody
had made, and in the end the cluster had no leader, for good.

**Cause.** The log's checksums are XXH3, which is no MAC, so they rest on the cluster's id being secret. In a restored cluster it was not.
Each directory's id, which `/status` shows, was a hash with the same seed. And the cluster's id was a hash of the backup and the flags,
so anyone who could take the same snapshot could work it out. The forger also needs the leader's nonce, and the id of a lease was XXH3 of an
offset with that as its seed.

**Fix.** Members that are restored apart share nothing but the file and the flags, so no secret can be made then. `caulk restore` now
only leaves the backup in the directory. At the first start each member draws a share, saves it, and collects the others' over the peer
port. The cluster's id is the SHA-256 of them all, and the directories' ids are random. The first member [decides](w31-restored-members-went-by-an-old-clock.md), and one that is
interrupted goes on from what it has saved. `crates/server/src/restoring.rs` has it.

Whatever else a client sees of those secrets now goes through SHA-256 first (`crates/node/src/veil.rs`): the salt of the leases' ids, and two that we
found by looking, and did not exploit. A receipt was the entry's own XXH3, of bytes that the client chose. And in any cluster a directory's id was an output
of the generator that goes on to draw the nonces.

**Cost.** The backup is loaded twice, by `restore` and at the first start, and for a moment the disk holds it and its checkpoint. The peer
protocol has one more kind of connection. Each batch and each receipt takes a SHA-256 of a few bytes.

**Test.** `nothing_follows_from_the_file_and_the_flags_and_no_revision_is_used_twice`, the tests of `restoring.rs`, and
`no_receipt_or_lease_id_is_a_quick_hash_of_what_the_log_keeps_secret`.
