# S32: a stranger's handshakes depose the leader

**Status: fixed.**

**How it showed.** In an attack on the fix of S1, a caller with no certificate kept 120 connections to the leader's peer port, and sent
one ClientHello on each, again and again. With an RSA key of 2,048 bits the leader lost its place. With 4,096 bits a write took 6.5 s.

**Cause.** Each ClientHello costs a signature, on the node's own thread. The client port shares that thread out by source, and the peer
port did not. So dozens of signatures ran between two looks at the peers' sockets.

**Fix.** Handshakes on the peer port run in their source's slices of time. Under the same attacks the leader stayed, and no write took over 0.08 s.

**Cost.** None was measured.

**Test.** `a_strangers_handshakes_do_not_all_run_before_anything_else`, in `crates/server/src/peer/tests.rs`.
