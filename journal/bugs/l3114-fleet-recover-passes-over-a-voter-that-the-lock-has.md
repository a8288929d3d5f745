# L3114: `fleet recover` passed over a voter that the lock had

**Status: fixed.** A test of [H2710](h2710-fleet-recover-fails-after-a-heal-that-no-plan-recorded.md)'s fix found it. Release 0.4 has it too.

**How it showed.** One voter was down during a heal. The replaced machine came back, and got the new spare on its old ports. Then three voters lost their disks, the former spare was only off, and the stale voter returned.
Neither `fleet status` nor `fleet recover` named the former spare, and the recovery gave up writes that it had.

**Cause.** The stale voter listed a member at the new spare's address, and lacked the former spare. The commands took that for a heal that the lock had missed, and dropped the former spare from their copy of the lock.

**Fix.** Every command now needs the proof that a plan needs: a leader's word, a newcomer that has a log in its own directory, or a person who has given up both machines. For `fleet recover`, that may be by `--without`,
which its file of plans now records.

**Cost.** After a real heal that no plan has recorded, and whose newcomer is down too, the replaced machine must be named as well. Release 0.4 cannot read the new file of plans.

**Test.** `without_a_leader_a_heal_is_written_down_only_if_the_spare_has_a_log_or_both_are_given_up`, on made-up answers.
