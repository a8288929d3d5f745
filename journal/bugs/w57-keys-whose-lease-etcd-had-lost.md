# W57: `import` dropped keys whose lease etcd had lost, or never finished

**Status: fixed.** A test of the operator's tools found it.

**How it showed.** After a restart of etcd, `import --follow` said at each order that etcd was still being written to, although it was not.

**Cause.** etcd can lose a lease and keep its keys for ever. 3.5.1 does so at each start, if the id is the highest possible. `import` took that for a
revocation for as long as the lease should have lasted. After that it took it for an expiry, as a new import did at once, and left the keys out in silence.

**Fix.** If a lease is not listed and its keys outlast the listing, the command fails at once and names them. caulk cannot hold a key whose lease
does not exist, and only the operator knows whether it should stay or go.

**Cost.** Such keys must be deleted or put again before an import.

**Test.** `an_import_fails_if_etcd_has_lost_a_lease_and_kept_its_keys`.
