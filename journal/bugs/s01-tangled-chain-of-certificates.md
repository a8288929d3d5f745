# S1: one TLS message from a stranger freezes a node

**Status: fixed.** Found by the review of bbff0a6.

**How it showed.** A caller with no key sent a chain of nine authorities of one name, and 15,000 entries of one byte. The
node answered nothing for 30 s. Three such messages stopped a cluster of five.

**Cause.** Any chain was given to the TLS library, on the node's own thread. It tries up to 200,000 paths, and parses the
whole chain again at each step.

**Fix.** `tls/chain.rs` stands before the library's verifiers, for callers on both ports and for whoever is dialled. A chain
may have six authorities, and only one of them may repeat a name or be unreadable. A limit on the length alone would not do:
six of one name still make about 2,000 paths.

**Cost.** A chain with two cross-signed authorities, each sent in both forms, is refused.

**Test.** `a_chain_with_many_paths_is_refused_unsearched_at_either_end`, in `crates/server/src/tls/tests.rs`.
