# W1241: a start without the mount made a peer forget a move

**Status: fixed.** The fix of [H1191](h1191-peers-forget-a-members-own-directory.md) left it. A reading of the code found it, and a unit test showed it.
It was not staged on real processes, and no release has it.

**How it showed.** A peer has missed the admission of n3's present directory. It hears that an image of that has moved. n3 then starts without its mount, and
the peer forgets the move, so it would count the original again.

**Cause.** A peer keeps two directories for each member: the one that its own configuration names, and the one that began last. A peer that is up to date was safe.

**Fix.** The second is the one that has moved last. An empty directory makes no move.

**Cost.** None is known.

**Test.** `a_start_without_the_mount_makes_no_peer_forget_a_move`, in `crates/consensus/src/tests/incarnations.rs`.
