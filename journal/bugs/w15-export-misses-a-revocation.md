# W15: `export` missed a lease that was revoked meanwhile

**Status: fixed.**

**How it showed.** A client revoked a lease of one day during an export. It said "Exported and verified", and the deleted key was in etcd.

**Cause.** Its last check passed over every lease that had ended, since with the writers stopped leases do run out. etcd's API does
not say which of the two happened.

**Fix.** The copy notes how long each lease had left when it was looked up. One that has ended sooner was revoked, which is a write, so
`export` fails and `import --follow` goes on following. Any other that has ended, `export` revokes in etcd too, so the two are equal either way.

`import` cannot do that to its file. If a lease is revoked while the file is being written, by a writer that should have been stopped, and
could also have run out by then, its keys live for one more time to live in caulk. That is so for every lease that ends after the last copy.

**Cost.** None.

**Test.** `an_export_fails_if_a_lease_is_revoked_meanwhile`.
