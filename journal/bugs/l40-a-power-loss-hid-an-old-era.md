# L40: a power loss hid that an old era went on

**Status: fixed.** With slow clocks it remains, as [K7](k07-slow-clocks-hide-an-old-era.md).

**How it showed.** It is what the fix of [L37](l37-a-leadership-that-spans-a-recovery.md) left, and was first filed under K7. A majority that `caulk recover` had
taken for gone committed a write just before it and one just after, and lost power at once. With right clocks, they set the second aside, and nothing
reported it. A review found that a node which lost all its metadata did the same, however long it had been at work.

**Cause.** The time of the write was only in the memo and, 100 ms later, in the metadata. So a disk could keep an entry and lose its time.

**Fix.** Each entry's header has its leader's time, under the entry's hash. A start reads the highest entry in any case. If a newer era leaves that entry
out, and was made before it, the node halts. The node's own time is still saved as before, since the leader's clock may be the slow one.

An entry that was written before the `recover`, and committed after it, may still be set aside after a power loss. Its request was under way when the
operator accepted the loss, so no client can tell that from a commit before the `recover` whose answer was late.

**Cost.** Eight bytes in each entry, on disk and between peers, and no further sync. The log of an earlier build cannot be read. A leader whose
clock was fast can now make its absent followers halt needlessly, as their own clocks could before ([L31](l31-an-old-era-without-a-leader-gives-way.md)).

**Test.** Scripts `forced_recovery/an_entry_dates_itself_after_a_power_loss` and `an_entry_dates_itself_without_metadata`. Planted bug
`an-entrys-own-time-is-ignored`. `a_follower_dates_the_entry_of_a_leader_whose_clock_is_slow` shows why L37's save stays.
