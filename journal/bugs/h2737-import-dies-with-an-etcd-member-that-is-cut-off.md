# H2737: `import` dies with an etcd member that is cut off

**Status: open.** A test of the operator's tools found it, at 9b13aa6d. No fix has been tried.

**How it shows.** The etcd member that `caulk import --follow` calls loses its peers for 30 s. The import exits with "request timed out", although it has the endpoints of the healthy majority, and the whole copy must be made again.
If that member is killed or paused, it moves on. By reading, `export` fails alike.

**What helps.** Run the import again.

**Cause,** by reading. `Remote::connect` in `cli/src/migrate/remote.rs` looks only once for a member that answers reads. `retry` repeats on the same connection, and `connect_for_bulk` always dials in the same order.

**Lead.** Look for such a member again before each retry.

**Test,** expected to fail: [`h2737_import_dies_with_an_etcd_member_that_is_cut_off`](../../bug-tests/open/h2737_import_dies_with_an_etcd_member_that_is_cut_off.py).
