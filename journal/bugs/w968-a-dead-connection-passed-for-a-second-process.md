# W968: a dead connection passed for a second process

**Status: fixed.** Found while [checking the release](../findings/checking-the-release.md).

**How it showed.** A member returned within seconds of a silent power cut. A peer logged that "two processes run as that member", and asked for one to be stopped. There was only one.

**Cause.** A machine that loses power closes no connection, so the peer cannot tell it from one that runs until that connection times out.

**Fix.** The message says what is known: another process is connected, and may have just failed. Who is heard, and when, has not changed.

**Test.** `a_connection_that_is_still_open_is_not_told_as_proof_of_two_processes`, in `crates/server/src/peer/incumbent.rs`.
