# L400: a staggered blackout lost writes that rested on keepers, in silence

**Status: fixed.** Found by a test of keepers on real processes. Release 0.2 has it. It is what [L170](l170-a-survivors-reboot-hid-a-loss-on-keepers.md) left.

**How it showed.** One rack went dark a moment before the rest. In between, a bare majority committed with the keepers. All those disks dropped that, and the cluster went on without it.

**Cause.** After a blackout, a survey reported such a majority only if a disk showed that keepers were in use. The disks had dropped that sign with the writes.

**Fix.** [One rule](../cleared-awaited-or-reported.md), with no exception for blackouts. `recover` names each keeper that does not vouch. It protects a cluster once every voter is upgraded, and needs no `finalize`.

**Cost.** [H410](h410-a-blackout-with-keepers-needs-a-person.md).

**Tests.** Script `keepers/a_staggered_blackout_is_reported`, and the fixed `ragged` seeds. Planted bug `kept-blackout-unreported`. Model `BlackoutHidesKeepers`.
