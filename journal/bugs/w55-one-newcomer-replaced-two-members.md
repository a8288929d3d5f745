# W55: one new machine replaced two members

**Status: fixed.** A test of the operator's tools found it.

**How it showed.** Two runs of `replace`, for different members, were given the same new address. Each removed its member and said "Replaced", so
five voters became four. Also, a run after a killed one could end with "member not found", if the first one's removal finished meanwhile.

**Cause.** What was left of [W16](w16-replace-without-replacing.md): a run took any learner at that address for its own.

**Fix.** A run fails if the newcomer has another member's name, or if a voter has left since it began and nobody has come for it. The API has no
conditional removal, so two runs must not count at the same moment. One that neither added the newcomer nor finds the old name on it
was made to wait 20 s, which left a race. It now [refuses](w67-two-repeated-runs-of-replace-took-one-newcomer.md).
A member that is not found counts as removed.

**Cost.** A run fails if another voter is removed meanwhile, and
can be repeated.

**Tests.** `one_new_machine_replaces_only_one_member`, `a_run_gives_way_if_a_voter_has_left_and_nobody_has_come_for_it` and
`a_member_that_is_not_found_counts_as_removed`.
