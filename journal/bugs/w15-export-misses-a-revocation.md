# W15: `export` missed a lease that was revoked meanwhile

**Status: fixed.** Found by the review of bbff0a6.

**How it showed.** A client revoked a lease of one day during an export. It said "Exported and verified", and the deleted key was in etcd.

**Cause.** Its last check passed over every lease that had ended, since with the writers stopped leases do run out. etcd's API does
not say which of the two happened.

**Fix.** The copy notes how long each lease had left when it was looked up. One that has ended sooner was revoked, which is a write, so
`export` fails and `import --follow` goes on following. Any other that has ended, `export` revokes in etcd too, so the two are equal either way.

`import` at first wrote its file a second time if a lease ended meanwhile. That left a gap, and [has been replaced](w33-import-takes-a-revocation-for-an-expiry.md).

**Cost.** None.

**Test.** `an_export_fails_if_a_lease_is_revoked_meanwhile`, and `an_import_leaves_out_a_renewed_lease_that_is_revoked_while_it_writes`.
