# W3133: after an accepted loss, a guard can pass on a write that its client never saw

**Status: open.** It is what the fix of [K13](k13-a-deposed-leader-has-the-same-revisions.md) leaves. A check of clients' records showed it on real processes, in 3 of 3 runs. Release 0.4 has it without any report.

**How it shows.** A leader is lost with a put that it could not commit. Its successor acknowledges another put of the same key, at the same revision. Within W a blackout makes four disks drop the election and that put.
A person accepts the reported loss. The key then has the first put's value, and the second client's comparison with its `mod_revision` succeeds.

**What helps.** After accepting a loss on disks that drop syncs, restart the clients that hold locks or cache revisions.

**Cause.** The old leader's put may have been acknowledged, so it is kept with its revision. Reads and watches that name that revision are told "compacted", but a comparison is not.

| Option | Why not |
|---|---|
| Refuse or fail a comparison with a revision in doubt | A client that reads the key again gets that same revision, so nobody could ever change it by a guard. Nearly every honest blackout under load leaves some keys in doubt |
| Write those keys again after the gap, or at the first such comparison | Watchers would get events that no client caused, and that too after nearly every honest blackout |
| Give the entries in doubt up | With three disks that drop syncs, those are acknowledged writes that still have a copy |
| Skip revisions at each election in which the old leader has not voted | It cures this, and every failover then leaves a gap. K13 weighs that |
| Give the entries in doubt new revisions, after the gap | This looks right. A client that was never answered cannot tell, and one that was sees one comparison fail. But an entry holds its revision, so the recovery would have to cut entries that may be committed and write them again, and must survive a second blackout between the two. It needs the model, and was not built |

**Test,** expected to fail: [`w3133_a_guard_passes_on_a_write_that_its_client_never_saw`](../../crates/sim/open-bugs/w3133_a_guard_passes_on_a_write_that_its_client_never_saw).
