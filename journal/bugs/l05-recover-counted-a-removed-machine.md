# L5: `caulk recover` counted a removed machine, or a learner, towards its majority

**Status: fixed.** Found by the review of bbff0a6.

**How it showed.** n3 had been moved with `caulk replace`, and the old machine still ran. With it, two voters of five passed for a majority,
and went on beside the real three. The learner that `replace` fills was counted in the same way.

**Cause.** A node stood for the voter that had its name, wherever it answered from.

**Fix.** At another address than the voter's, a node stands for it only if it has the voter's directory, or is nobody else: no member, not
on record as removed, and not a member by any log that is present, its own included.

**Cost.** A blank stand-in needs the voter's address, or one that no member has had lately.

**Test.** `neither_a_learner_nor_a_removed_machine_stands_for_the_voter_with_its_name`. Planted bug `recovery-counts-a-removed-machine`.
