# W15: `export` missed a lease that was revoked meanwhile

**Status: fixed.**

**How it showed.** A client revoked a lease of one day during an export. It said "Exported and verified", and the deleted key was in etcd.

**Cause.** Its last check passed over every lease that had ended, since with the writers stopped leases do run out. etcd's API does
not say which of the two happened.

**Fix.** The copy notes how long each lease had left when it was looked up. One that has ended sooner was revoked, which is a write, so
`export` fails and `import --follow` goes on following. Any other that has ended, `export` revokes in etcd too, so the two are equal either way.

`import` cannot do that to its file. And with `--follow`, what it knows of a lease may be hours old, since no watch shows a renewal. So if any lease ends
while the file is written, it looks up every lease, and writes the file once more. A revocation can then pass only if the lease's time was up anyway, to within
a second. Its keys live for one more time to live in caulk, just as if it had run out.

**Cost.** If a lease ends during an import's last step, the writers wait for one look-up of each lease, and a second writing of the file.

**Test.** `an_export_fails_if_a_lease_is_revoked_meanwhile`, and `an_import_leaves_out_a_renewed_lease_that_is_revoked_while_it_writes`.
