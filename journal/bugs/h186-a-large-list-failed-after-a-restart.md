# H186: a list of over 32 MB failed on a member that had just restarted

**Status: fixed.** A real Kubernetes API server met it in a rolling restart. Release 0.1 has it too.

**How it showed.** The list failed with `RESOURCE_EXHAUSTED`, which etcd's Go client does not retry.

**Cause.** A member that is loading sends its reads to the leader, and an answer of over 32 MiB does not pass between nodes. The member gave up at once,
though it would have had its state a moment later, and with a code that is for limits which do not pass. It did the same if it had merely
failed to read an old revision from its own log.

**Fix.** The call waits for the member's own state, for half the request timeout. Then it fails as `UNAVAILABLE`, so that clients try again, on any member.

**Cost.** On a member that will need minutes, such as a wiped one, the refusal comes after 3.5 s, and not at once.

**Tests.** [`h186_a_large_list_fails_after_a_restart`](../../bug-tests/fixed/h186_a_large_list_fails_after_a_restart.py), and
`a_response_too_large_to_forward_is_read_locally_or_refused_with_the_reason` in `tests/compatibility/services.rs`.
