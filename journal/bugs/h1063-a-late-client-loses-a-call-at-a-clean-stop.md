# H1063: a late client loses a call at a clean stop

**Status: open.** The fix of [H310](h310-a-clean-stop-cut-off-calls-on-their-way.md) leaves it, as its author noted.

**How it shows.** A client sends a write 2 s after a member asked it to leave. The connection has ended by then. The write has no effect, but its client cannot tell.

**For an operator.** A client that is over 250 ms late can lose a call at a clean stop, and etcd's Go client 3.5.1 its watches.
What helps: Retry.

**Cause.** A stop waits twice for 250 ms for connections without a call.

**Lead.** Wait longer for a connection that has not answered the ping after GOAWAY, which `api/frames.rs` could see. That was not built. A client whose machine has died looks the same, so each stop beside one would take the whole
longer wait, and a client that is later still would lose its call as now.

**Test,** expected to fail: [`h1063_a_late_client_loses_a_call_at_a_clean_stop`](../../bug-tests/open/h1063_a_late_client_loses_a_call_at_a_clean_stop.py).
