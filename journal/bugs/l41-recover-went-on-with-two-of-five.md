# L41: `caulk recover` went on with two of five

**Status: fixed.** Found by a test of the operator's tools.

**How it showed.** n1 was down while the cluster grew from three to five. Later n2 lost its disk, and the other three were out of reach.
`recover --accept-loss` was given all five endpoints, and went on with n1 and a blank n2. So did the other three, by themselves. Both sides
acknowledged writes, and when they met, one side's had to be given up.

**Cause.** The voters were taken from the newest configuration on the disks that answered, and a blank node counted towards a majority
of those. But only a voter's own disk would know of a later change.

**Fix.** If the voters' own, readable disks are too few to meet every majority, the configuration may be out of date. Then `recover` also needs
a majority of the voters and learners together, of each `--initial-cluster` that names an unknown member (of every one, since [L46](l46-recover-counted-members-that-missed-their-removal.md)), and of the endpoints that
it was given. Its plan names the members that it knows of. If nothing names the newcomers, [K8](k08-voters-that-nothing-names.md) is left.

**Cost.** In that state, a flag or an endpoint for a machine that never joined can make it refuse. Correct the flag, or start a blank node.

**Tests.** Script `forced_recovery/two_of_five_are_not_two_of_three`, `voters_that_may_have_joined_unseen_count_as_absent` in
`tests/forced.rs`, and [`l41_recover_goes_on_with_two_of_five`](../../bug-tests/fixed/l41_recover_goes_on_with_two_of_five.py).
