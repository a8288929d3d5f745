# H47: a member that was frozen through a forced recovery halted needlessly

**Status: fixed.** Who found it was not recorded.

**How it showed.** A member was frozen while writes
went on, and `caulk recover` gave up entries that it held. When it was thawed it reported two histories, and needed an empty directory. Nothing was lost.

**Cause.** It found its old peers' last messages in its sockets, and dated them by when it read them. That looked like an old era at work after the `recover`
([L31](l31-an-old-era-without-a-leader-gives-way.md)).

**Fix.** A node that has heard from nobody for ten election timeouts forgets its leader, or stops leading, and changes its nonce (R4). That voids
the appends, votes and acknowledgements that were waiting, which is as safe as losing them. A peer that is still at work repeats them, and those are dated as ever.
News of a commit has no nonce, so only a node that has a leader dates it. Nor does a leader date a batch that it had in hand when it was frozen.

To date an append by its leader's clock alone would have worked too. But one slow clock would then hide an old era from all its members
([K7](k07-slow-clocks-hide-an-old-era.md)).

**Cost.** One more round trip after such a silence. If all members stood still for so long, they hold an election. A shorter freeze was [H78](h78-a-short-freeze-through-a-recovery.md). A leader that
writes such a batch, and is restarted before it hears of the new era, still halts, since the entries have their own time ([L40](l40-a-power-loss-hid-an-old-era.md)).

**Test.** Scripts `forced_recovery/a_frozen_follower_takes_no_old_entry_for_new`, `…_no_old_commit_for_new` and `a_frozen_leader_takes_no_old_acknowledgement_for_new`, and
`a_leader_that_was_frozen_with_a_batch_in_hand_does_not_date_it` in `crates/consensus`. Planted bug
`old-messages-pass-for-new`. `an_old_era_that_was_in_use_halts_after_a_freeze` shows that a freeze hides nothing, and
`all_that_were_frozen_elect_a_leader_at_once` that it delays no election.
