# L46: `caulk recover` counted members that had missed their own removal

**Status: fixed.** Found by a test of the fix of [L41](l41-recover-went-on-with-two-of-five.md).

**How it showed.** n1 and n2 were down, and were removed. Later n3 lost its disk, and was started with the present `--initial-cluster`, of n3, n4 and n5.
n4 and n5 were out of reach. `recover --accept-loss` went on with n1, n2 and n3, as three of five. So did n4 and n5, as two of three. Both sides acknowledged writes.

**Cause.** L41's fix heeded a list only if it named somebody unknown. One that lacks somebody is as much a sign of a change.

**Fix.** Where the voters' own disks are too few to rule a change out, most of every list must answer. If every list is out of date,
[K8](k08-voters-that-nothing-names.md) is left.

**Cost.** In that state, a founder's flag from before the cluster grew can make it refuse. Correct the flag.

**Test.** `voters_that_may_have_been_removed_unseen_are_no_majority` in `tests/forced.rs`.
