# S3: a client of a restored cluster could forge entries

**Status: fixed.**

**How it showed.** A user with one key stored a value with whole, valid entries inside. Root's watch was told of a write that nobody
had made, and in the end the cluster had no leader, for good.

**Cause.** The log's checksums are XXH3, which is no MAC, so they rest on the cluster's id being secret. In a restored cluster it was not.
Each directory's id, which `/status` shows, was a hash with the same seed. And the cluster's id was a hash of the backup and the flags,
so anyone who could take the same snapshot could work it out.

**Fix.** Members that are restored apart share nothing but the file and the flags, so no secret can be made then. `caulk restore` now
only leaves the backup in the directory. At the first start each member draws a share, saves it, and collects the others' over the peer
port. The cluster's id is the SHA-256 of them all, and the directories' ids are random. There is no coordinator, and a member that is
interrupted comes to the same result again. `crates/server/src/restoring.rs` has it.

**Cost.** The backup is loaded twice, by `restore` and at the first start, and for a moment the disk holds it and its checkpoint. The peer
protocol has one more kind of connection.

**Test.** `nothing_follows_from_the_file_and_the_flags_and_no_revision_is_used_twice`, and the tests of `restoring.rs`.
