# W6: a revision that the store could not read back

**Status: fixed.** Found by the review of bbff0a6.

**How it showed.** `caulk recover --min-revision` was given a time in nanoseconds. The new leader acknowledged writes, but no
follower could apply the era's first entry, and nor could the leader after a restart. The cluster answered nothing, for good.

**Cause.** The flag allowed 2^61, the node 2^62, and the store decodes 2^60. A leader never decodes its own entries. `restore`
bounded its bump, but not the sum, and nothing bounded the numbers in a backup or in an etcd that is imported.

**Fix.** Two limits follow from the format's. An operator may ask for at most 2^58, in `--min-revision`, as the sum of a
backup's revision and `--bump-revision`, or in an imported etcd. A history may begin at 2^59 at most: a member refuses a recovery
above that, and a backup is refused if a revision, a key's version or the lease clock is. The gap is there so that a cluster which was given the
highest number can still be recovered and restored.

**Cost.** Loading a backup takes one more pass over the keys.

**Test.** `a_minimum_that_the_store_cannot_hold_is_refused` (`faults`), `a_damaged_backup_and_a_directory_in_use_are_refused`
(`compatibility`), `a_backup_that_no_cluster_could_count_on_from_is_refused` (`server`) and
`a_key_with_a_number_that_could_outgrow_the_formats_is_not_imported` (`kv`).
