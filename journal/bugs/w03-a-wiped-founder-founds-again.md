# W3: a wiped founder founds a second cluster

**Status: fixed.** Found by the review of bbff0a6.

**How it showed.** A cluster was founded by one member and grown to three. The founder got an empty disk, and started with its
usual flags. With `--init-if-blank` it served an empty cluster at once. Without, it stayed blank, and `caulk init` there succeeded.

**Cause.** Founding asked only the members in `--initial-cluster`. The real members kept calling, and were turned away unheard.

**Fix.** The node is told of every certified caller that names a cluster and is not in that flag, and then refuses to be founded.
It listens for 3 s before it answers any founding, and members now call again at once after an attempt that timed out. After 5 s a
blank node asks such a caller, and joins its cluster, if the settings say that the caller is to be trusted. If they do not, a
certificate from a shared authority could capture the node, so it stays blank and its status says what to do.

**Cost.** A cluster is founded no sooner than 3 s after its last member starts. A machine with a peer's certificate and the token can
keep a blank node from being founded. Members that are down or out of reach during those 3 s still cannot prevent a founding.

**Test.** `a_wiped_founder_founds_nothing_and_rejoins_those_who_call_it` and `init_is_refused_by_a_node_that_a_cluster_has_called`,
in `crates/lab/tests/operator/unknown_callers.rs`. `a_certificate_alone_does_not_draw_a_blank_node_into_a_cluster`, in `tls.rs` beside it.
