# H2737: `import` dies with an etcd member that is cut off

**Status: fixed.** A test of the operator's tools found it, at 9b13aa6d.

**How it shows.** The etcd member that `caulk import --follow` calls loses its peers for 30 s. The import exits with "request timed out", although it has the endpoints of the healthy majority, and the whole copy must be made again.
If that member is killed or paused, it moves on. By reading, `export` fails alike.

**Cause.** `Remote::connect` in `cli/src/migrate/remote.rs` looks only once for a member that answers reads. `retry` repeats on the same connection, and `connect_for_bulk` always dials in the same order.

**Fix.** A call that has failed on one member for 5 s moves all calls to the next endpoint, and the watch follows. That is the same step by which the command first finds a member that answers. `export` shares it.

A test of the fix under writes still ended 4 of 15 imports and 5 of 7 exports. There etcd let reads hang, or answered "context deadline exceeded". Both now count as failures that may pass, and no call gives up before every endpoint has been tried. That test's two cases then passed once each. No regression test stages them.

**Cost.** The copy is verified again after each move, as after any broken connection. That is why a shorter failure, such as an election, causes none.

**Tests.** [`h2737_import_dies_with_an_etcd_member_that_is_cut_off`](../../bug-tests/fixed/h2737_import_dies_with_an_etcd_member_that_is_cut_off.py).
