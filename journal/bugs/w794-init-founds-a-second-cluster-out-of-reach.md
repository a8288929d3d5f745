# W794: `caulk init` founds a second cluster while the first is out of reach

**Status: fixed.** The fix of [W37](w37-another-token-founds-a-second-cluster.md) left it, as its author noted.

**How it shows.** A cluster grows from one voter to two. The founder is wiped, and `caulk init` is run on it again while the other member is
silent. It founds an empty cluster, which denies an acknowledged key.

**Cause.** `init` asks only the members in `--initial-cluster`, and hears of later ones only if they call. Nor does a call count if the two
sides' TLS settings differ, which the test does not stage.

**Fix.** That of [W791](w791-an-empty-cluster-serves-until-it-is-called.md), which has the cost and what is left. It needs no call, so TLS
settings do not matter.

**Test.** [`w794_init_founds_a_second_cluster_out_of_reach`](../../bug-tests/fixed/w794_init_founds_a_second_cluster_out_of_reach.py).
