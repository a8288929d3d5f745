# S2731: one deletion takes more memory than is stated

**Status: open.** A test of the system's limits found it, at 5d6fa5e9. No fix has been tried.

**How it shows.** On links of 1 Gbit/s, one call deletes 128 MB of keys' names, and nobody watches or lists. With a quota of 256 MiB, a node is said to need 832 MiB. The leader of five went from about 270 MiB to about 1,000,
and to 1,279 with keepers and slower links. A node whose memory is capped at the stated need would be killed, which was not tried.

**What helps.** Delete in parts.

**Cause,** by reading. `Packet::encode` in `node/src/packet.rs` makes a whole copy of the entry for each peer, and all are alive until they are sent.

**Lead.** Share the entry's bytes among the messages.

**Test,** expected to fail: [`s2731_one_deletion_takes_more_memory_than_is_stated`](../../bug-tests/open/s2731_one_deletion_takes_more_memory_than_is_stated.py).
