# H961: writes waited behind a huge entry

**Status: fixed.** The fix of [H20](h20-one-huge-entry.md) left it, as its author noted.

**How it showed.** A deletion of 133 MB of keys stopped all writes while it was stored: for 21 s on a disk of 25 MB/s. A slower disk cost the leader its place.

**Cause.** A revision is one entry, which listed each key that it deletes, and the log has one order.

**Fix.** From version 5 that list is [a preface](../prefaces.md), which is written in parts between other writes. The entry itself is small.

**Cost.** The deletion takes effect later, and is executed twice. That page has the numbers.

**Tests.** The script [`h961_writes_pass_a_huge_deletion`](../../crates/sim/scripts/leases/h961_writes_pass_a_huge_deletion), and [the store's](../../crates/kv/tests/store/prefaces.rs). In a quarter of
the simulator's seeds, a deletion of three keys gets a preface. Tests on real processes cover backups, and the upgrade from 0.4.
