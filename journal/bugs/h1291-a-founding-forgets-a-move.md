# H1291: a founding forgets a move

**Status: fixed.** The fix of [W796](w796-a-member-and-its-image-both-count.md) caused it, and a test of
[H1114](h1114-a-founder-is-taken-for-its-own-image.md)'s fix found it.

**How it showed.** `caulk init` was killed after it had founded one member of three. The others restarted with another run directory, or with
a clock that had been set back, and `init` was run again. They said that another machine had run as them, and the empty cluster reported a loss.

**Cause.** The founding began a new incarnation, but as if it were the directory's first. So it ranked below one that had been a move, or that
had begun later by the clock, and the first member remembered that.

**Fix.** A founding keeps the incarnations that the directory's metadata knows, and goes on from them.

**What is left,** from reading the code. If the disk also dropped the save of that incarnation in a power cut, the founder can still rank below it.
The cluster is empty then, and can be founded anew.

**Test.** `init_ends_although_those_it_left_out_have_moved_or_had_their_clocks_set_back`.
