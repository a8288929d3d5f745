# H1145: commands failed while their first endpoint was cut off

**Status: fixed.** A test of clients under partitions found it. 0.2 has it too.

**How it showed.** One follower of five was cut off from its peers, and was listed first. `caulk log append`, `read` and `check` failed every time with `no leader`. `append` added that the record
might have been appended, which that error rules out.

**Cause.** They stayed with the first endpoint that took a connection. So did `finalize` and the commands that copy a cluster.

**Fix.** `Roaming::call` tries each endpoint once. A read moves on after any interruption. An append or `finalize` does so only after `no leader`, so no record is appended twice. A copy begins with the
first endpoint that answers a linearizable read. It does not leave one that is cut off later.

**Cost.** Each such endpoint takes a request's timeout to refuse. So a command takes that long for each endpoint to fail, if the whole cluster has no leader.

**Test.** `commands_pass_over_a_first_endpoint_that_is_cut_off_from_its_peers`.
