# L404: a keeper that no roster named had the only copy

**Status: fixed.** Found by `ragged` seeds 628, 1658 and 1826. Release 0.2 has it.

**How it showed.** All the voters dropped a commit. An ill-placed keeper had it, and no survey waited for that one.

**Cause.** The leader sent entries to every listed keeper, named or not.

**Fix.** It sends them only to keepers with which a majority could commit. The write is then not on any disk, which is [K1](k01-every-disk-drops-a-write.md).

**Cost.** That chance copy is no longer made.

**Tests.** Script `keepers/a_keeper_that_no_roster_names_is_sent_nothing`. Planted bug `unnamed-keepers-are-fed`.
