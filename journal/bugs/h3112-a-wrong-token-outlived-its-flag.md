# H3112: a wrong token outlived its flag

**Status: fixed.** A test of the operator's tools saw it once, and staging it showed it at once.

**How it showed.** A member of a cluster with the default token was started with another, and was refused. It stayed refused after the flag was removed.

**Cause.** A member keeps its token among its hints, so that the flag can be dropped. It did so whether or not any peer had accepted it.

**Fix.** A token replaces the one in the hints only once the member has a leader under it.

**Cost.** After a change of the token, the flag must stay until the cluster has had a leader. A member that was already stuck needs the right token once, which by default is `etcd-cluster`.

**Test.** `a_wrong_token_ends_with_its_flag`.
