# W33: `import` took a revocation in a lease's last second for an expiry

**Status: fixed.** Who found it was not recorded.

**How it showed.** A lease was revoked while `import` wrote its file, with under two seconds left to run. etcd acknowledged that, `import` said "Wrote", and the
lease and its keys were back in caulk. A role that was deleted meanwhile came back too.

**Cause.** The fix of [W15](w15-export-misses-a-revocation.md) tried to tell a revocation from an expiry, which etcd's API does not allow. It could not
write the file again for every lease that ends, since with the writers stopped they end all the while. And a change to the users takes no revision, so no watch shows it.

**Fix.** It need not tell them apart. The file's end is now written after the last look at etcd, and lists every lease that has ended by then. Whoever loads the
file drops those, with their keys. That look also reads the users and roles again. So the file is etcd as it was at that look, and the second writing is gone.

What happens in etcd after the last look cannot be in the file, whatever it is. So a lease that runs out there later starts afresh in caulk.

**Cost.** A backup may have two more chunks, and takes two more syncs. The users are read once more while the writers wait.

**Test.** `an_import_leaves_out_every_lease_that_ends_while_it_writes`, and `an_import_does_not_finish_while_the_users_are_changed`.
